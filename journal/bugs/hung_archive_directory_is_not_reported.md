# A hung archive directory stopped archiving without a warning

- **Found by** the independent test of the storage area.
- **Symptom.** All I/O in `archive_directory` blocked for 90 s, and neither `lotus status` nor the alert showed it.
- **Cause.** Only a step that returned an error was reported.
- **Fix.** A step that is outstanding for 30 s is reported in the same way, until it returns.
- **Test.** `reports_an_archive_directory_that_hangs_until_it_responds` in `lotus-sim`.

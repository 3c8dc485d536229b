# `bench --script` refused an export with quotes or limits

- **Found by:** the independent test of the public area.
- **Symptom:** Any of the nine requests that 0.4.0 had added made the export unusable as a script.
- **Cause:** The reader's list of skipped actions lacked them, and a quote's rows have reserved order ids.
- **Fix:** It skips them, and gives quotes ordinary ids.
- **Test:** `skips_or_refuses_the_exported_rows_that_a_script_cannot_send`.

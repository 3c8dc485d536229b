# A restore dropped `archive_directory` silently

Status: fixed

- **Found by** a review of the restore procedure.
- **Symptom.** After `lotus init` without that setting and a restore, closed days were no longer archived, and the old ones were not linked.
- **Cause.** It is a node setting, and the restore applied and reported only venue settings.
- **Fix.** The backup's value applies if `lotus init` set none. Every other node setting that differs is named.
- **Test.** `restores_the_archive_directory_but_no_market_data_destination`.

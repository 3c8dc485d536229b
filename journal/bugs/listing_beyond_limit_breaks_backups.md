# A listing beyond the limit broke every backup

- **Found by:** the independent test of the sizes area.
- **Symptom:** The venue listed a 2,000,001st instrument. Backups then failed, and no command could read the instruments file.
- **Cause:** Only the file's reader checked the limit.
- **Fix:** The venue rejects a new listing at the limit. It counts only when the control group has that many records, and then reads just the keys that are no instruments. Two concurrent commands can still pass the limit by one commit, and 0.4.0 may have, so the files of an existing venue or a backup are read up to twice the limit.
- **Test:** `rejects_only_the_new_listings_beyond_the_limit`, `refuses_a_file_with_more_instruments_than_the_limit`.

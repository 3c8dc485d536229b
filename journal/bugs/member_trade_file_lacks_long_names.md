# A member's trade file had keys in place of long names

- **Found by:** the independent test of the user area.
- **Symptom:** With `--address`, every name of over eight characters was a hash.
- **Cause:** `Subscriber::fetch_trades` bypassed the path that asks for names. With `--dir` the instruments file supplied them, which hid that from the test.
- **Fix:** It fetches each page's names, and the command fails rather than write a key.
- **Test:** `writes_the_long_name_into_the_trade_file_of_a_member_without_the_directory`.

# `lotus order --dir` was too slow to send in a large venue

- **Found by:** the independent test of the sizes area.
- **Symptom:** With two million instruments it refused its own order as late.
- **Cause:** It parsed every instrument to find one secret.
- **Fix:** It reads only the logins file.
- **Test:** `reads_no_instruments_file_to_send_an_order`.

# Python's feed did not follow an instrument given by its key

- **Found by:** the independent test of the clients area.
- **Symptom:** `#` and a listed key was called unlisted, or delivered nothing.
- **Cause:** the subscriber compared the caller's text with the names in the messages.
- **Fix:** it compares keys. So does the record of failed replaces, which had the same mistake.
- **Test:** `test_follows_an_instrument_by_its_name_or_its_key`.

# A Python drop copy ignored a position that was saved as JSON

**Found by.** The independent test of the clients and connectors.

**Symptom.** By the code, it started with the trading day or live, and so repeated or skipped reports without an error.

**Cause.** JSON turns the keys of `get_last_numbers()` into strings, which matched no partition.

**Fix.** The constructor converts the keys, and raises `ValueError` for one that is no number.

**Test.** `test_resumes_a_drop_copy_from_a_position_that_was_saved_as_json` in `python/tests/test_package.py`.

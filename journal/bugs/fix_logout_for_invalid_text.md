# FIX logout for invalid text

Status: open

- **Found by** the cluster seeds 21158, 1175, 2675.
- **Symptom.** In about 1 of 1,000 simulations, a FIX session is logged out with "tag 58 has a value that is out of range".
- **Cause.** Unknown.
- **Test.** `tests/known-issues/seeds/fix_logout_for_invalid_text.py`.

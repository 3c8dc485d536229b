# The orders of a login that a forced recovery had discarded kept trading

- **Found by:** the independent test of the core.
- **Symptom:** the control group no longer had the login, but an intact partition traded its order.
- **Cause:** a ledger that reflects discarded records lost only its unrecorded instruments.
- **Fix:** before it copies the surviving records again, the leader revokes every session that has no login, or one of another firm. It
  examines 512 sessions per step. A partition in which the id has traded still refuses it for another firm.
- **Test:** `copies_the_surviving_records_again_to_a_ledger_that_has_discarded_ones` in `lotus-sim`.

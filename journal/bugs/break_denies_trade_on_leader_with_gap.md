# A leader with a gap denied a standing trade

- **Found by:** the independent test of the admitted area.
- **Symptom:** with one inverted bit on the leader's disk, `break-trade` said that the trade did not exist.
- **Cause:** the replay silently started after the gap.
- **Fix:** a search whose answer depends on the part before its start fails with a temporary error, which the command
  retries.
- **Test:** `fails_temporarily_if_the_trade_precedes_a_gap` in `lotus-partition`.

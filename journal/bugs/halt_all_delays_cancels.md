# Open: `halt_all_delays_cancels`

- **Found by:** the independent test of the sizes area.
- **Symptom:** In an options venue, `halt --all` stops every partition for seconds, in which no cancel is served.
- **Cause:** lotus-ledger/src/restrictions.rs, `continue_venue_pass`. One log command halts every instrument of the partition, and `withdraw_halted_quotes` cancels every quote inside it, so nothing else is applied until the end. `list_quoting_sessions` also visits every quoting session for every instrument, and charges no reductions.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/sizes/halt_all_delays_cancels.py`, which is expected to fail.

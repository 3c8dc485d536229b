# Open: `credit_setting_logs_out_members`

- **Found by:** the independent test of the sizes area.
- **Symptom:** The venue's first `max_traded_notional` stalls all nodes at once, so they log members out and stop trading for seconds.
- **Cause:** lotus-ledger/src/risk/exposure.rs, `start_tracking`, inserts every live order of the partition into a map in one activation (0.25 s and a million reductions for 420,000 quotes). Every replica of every partition does so at the same moment, one after another on each thread. The nodes miss their heartbeats, suspect each other, reset their links, hold elections, and end their sessions with `Move`. A member's own first `lotus order set-limits --max-traded-notional` scans all firms' orders in the same loop (0.6 s with 3 million), and also resets the links.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/sizes/credit_setting_logs_out_members.py`, which is expected to fail.

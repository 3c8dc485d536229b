# Open: `disk_overload_refuses_cancels_first`

- **Found by:** the independent test of the overload area.
- **Symptom:** When the disks' bandwidth is the limit, gateways refuse cancels as `Overloaded` while they admit every order.
- **Cause:** `Credit::record_refusal` (lotus-gateway/src/window/credit.rs) counts the leader's `DeadlineExpired` as a response with its own latency, which is just under the deadline. While the log is behind, whole rounds have only such refusals, so `record_round` keeps resetting `first_slow_round` and the order credit seldom starts. Cancels never expire, so their credit does start. The excess orders are dropped at the leader whatever their firm, and acknowledgements take two to ten deadlines. (From the code and the refusal reasons.)
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/overload/disk_overload_refuses_cancels_first.py`, which is expected to fail.

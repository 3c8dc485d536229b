# A restarted node was ready while it fetched its history from a retiring replica

- **Found by:** reading the readiness rule; the group simulation then showed it.
- **Symptom:** If every voter lacked a range that only a retiring replica had, a restarted voter answered `/ready` with 200 before it had that range. An operator could then have replaced the disk with the only copy.
- **Cause:** The rule asked only whether a voter might fill the gap.
- **Fix:** Beside a reachable retiring replica, a gap counts until a transfer for it has failed. Such a replica reports no readiness, so counting it for as long as its node is reachable could take every gateway [out of service](unfillable_gap_withdraws_all_gateways.md).
- **Test:** `is_restored_after_a_restart_only_once_it_has_the_entries_that_a_retiring_replica_can_send`.

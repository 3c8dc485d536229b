# Missed reports delayed a kill switch until the end of a replay

- **Found by** the independent test of the remainders area.
- **Symptom.** During a replay, a failover lost a kill switch while the gateway missed over 4,096 reports. The orders
  stayed live and traded.
- **Cause.** The kill switch's report could have been among the missed ones, and the gateway fetched those only when
  the client had read all earlier reports.
- **Fix.** While a cancel is in doubt, the gateway replays from the last report that it has seen, and not from the last
  that it has delivered. It then knows whether the cancel is void. Cost: those reports are replayed twice.
- **Test.** `repeats_a_lost_kill_switch_during_a_replay_after_reports_that_no_leader_resends` in
  crates/lotus-sim/src/tests/logins.rs.

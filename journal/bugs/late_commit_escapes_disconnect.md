# An order that committed after a long stall escaped cancel on disconnect

- **Found by** the independent test of the core area.
- **Symptom.** The order rested for 11 s after the stall, with a grace period of 1 s.
- **Cause.** The expired lease was discarded because the applied state had no order of the session yet.
- **Fix.** The leader examines an expired session again when it has applied the entries that it had proposed by
  then.
- **Test.** `cancels_an_order_that_commits_long_after_its_sessions_lease_has_expired` in
  crates/lotus-sim/src/tests/disconnect.rs.

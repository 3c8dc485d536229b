# Two quick logins got a connected session's orders canceled

- **Found by** the independent test of the core area.
- **Symptom.** With a grace period of 300 ms, the live connection got `Canceled` with `Disconnected`.
- **Cause.** Leases were ranked by time, so the closes of two superseded connections evicted the live one.
- **Fix.** The lease of the highest epoch is never evicted.
- **Test.** `keeps_the_lease_of_a_login_whose_two_predecessors_close_later` in
  crates/lotus-node/src/presence/leases.rs.

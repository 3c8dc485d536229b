# Concurrent refused logins postponed cancel on disconnect

- **Found by** the independent test of the rules area.
- **Symptom.** While logins with old epochs arrived at several gateways, a closed session's orders were never
  canceled. The test of the clients found it too, as refused_logins_postpone_cancel.
- **Cause.** Logins were announced before any partition had accepted them, and two of them evicted the lease of the
  close.
- **Fix.** A lease is announced at the first successful attach, and the lease of the highest epoch is never evicted.
- **Test.** `cancels_in_time_while_concurrent_logins_at_two_gateways_are_refused` in
  crates/lotus-sim/src/tests/disconnect.rs.

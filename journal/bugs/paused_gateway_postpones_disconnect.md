# A resumed gateway postponed cancel on disconnect

- **Found by** the independent test of the rules area.
- **Symptom.** The cancel came 28 s after the close instead of 10 s.
- **Cause.** The late close of a superseded connection counted as the session's latest lease.
- **Fix.** The lease of the highest epoch decides. A lower one counts only in a partition whose session it holds, as
  after a forced recovery.
- **Test.** `ignores_the_late_close_of_a_superseded_connection` in crates/lotus-node/src/presence/leases.rs.

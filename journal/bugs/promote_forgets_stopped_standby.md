# A standby site forgot at an election that it had stopped following

- **Found by** the independent test of the site area.
- **Symptom.** `promote` revived a trade that a forced recovery had discarded, without `--accept-divergence` or a warning.
- **Cause.** The primary's refusal was only in the leader's memory.
- **Fix.** From rules version 5 the leader logs it as `SetRefusal`. A complete answer from a current replica clears it, because an outdated node can refuse wrongly. A refusal for a fork marks the promotion as diverged.
  A leader reports no status before it has applied its predecessors' entries, and `promote` waits for every leader, since it used to skip the check for a partition without one.
- **Test.** `remembers_a_forced_recovery_of_the_primary_site_after_a_restart_and_at_the_promotion` in crates/lotus-sim/src/tests/site_promotions.rs.

The simulator's tests of two sites forced only an emptied replica, unlike the real command. That recovers only while the survivor has all entries in memory, so it failed on 21 of 30 seeds before any
assertion about the sites. They now force every replica, with the same assertions and seeds, and passed on 40.

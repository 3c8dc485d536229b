# After a forced recovery undid a switchover, nothing said why neither site traded

- **Found by** the independent test of the site area.
- **Symptom.** `standby status` advised `rejoin`, which refused, and `lotus status` gave no cause.
- **Cause.** The recovered partitions follow the other site again, but cannot activate: that site may have copied entries which they have lost.
- **Fix.** Activating by itself would discard those entries, so the site still waits. Both status commands now say for what. The remedy that they name first, a promotion of the other site, keeps the entries.
- **Test.** `names_the_promotion_that_a_site_needs_after_a_forced_recovery_has_undone_its_switchover` in crates/lotus/tests/members/standby/claims.rs.

# `rejoin` exported nothing from directories that never ran

- **Found by** the independent test of the site area.
- **Symptom.** It called its empty files complete, and told the operator to replace the machines' data.
- **Cause.** A standby site's initial directories hold a backup, so they passed for a history.
- **Fix.** It refuses directories that never ran, and a log that ends before the last entry which the other site has copied. A copy that was taken after that entry, but before the site stopped, looks like the final state.
- **Test.** `refuses_data_directories_that_never_ran_and_exports_the_gathered_ones_after_a_rotation` in crates/lotus/tests/members/standby/rejoin.rs.

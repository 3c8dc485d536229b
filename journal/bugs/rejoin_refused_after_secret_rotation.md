# `rejoin` called the old site another venue after a rotation

- **Found by** the independent test of the site area.
- **Symptom.** The lost trades could not be exported.
- **Cause.** It compared the two current admin secrets.
- **Fix.** It also accepts a site that the primary's record, promotions or first record name, one with the venue's token key, and any shared secret.
- **Test.** `refuses_data_directories_that_never_ran_and_exports_the_gathered_ones_after_a_rotation` in crates/lotus/tests/members/standby/rejoin.rs.

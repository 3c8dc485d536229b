# `standby create` accepted a backup that no standby site can continue

- **Found by** the independent test of the site area.
- **Symptom.** It displaced the working standby site with one that never copied an entry.
- **Cause.** It checked only the backup's cluster id.
- **Fix.** It first sends each leader the request that the new site would send, and fails with the refusal.
- **Test.** `refuses_a_backup_from_before_a_switchover_and_keeps_the_standby_site` in crates/lotus/tests/members/standby/rejoin.rs.

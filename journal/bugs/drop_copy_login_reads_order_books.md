# A drop copy login read the order books

- **Found by:** the independent test of the controls area.
- **Symptom:** A login with only `drop-copy` sent `SnapshotRequest` after `DropCopyLogin`, and got every resting order.
- **Cause:** The feed port checked a role at the login, but served snapshots after either kind of login.
- **Fix:** `SnapshotRequest` needs `market-data`. The other requests of a drop copy connection return only its own scope, or names.
- **Test:** `serves_a_snapshot_after_a_drop_copy_login_only_with_the_role_market_data` in `crates/lotus/tests/members/risk_groups.rs`.

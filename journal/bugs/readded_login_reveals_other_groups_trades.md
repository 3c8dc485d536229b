# A login that was added again showed one group's trades to another

- **Found by:** the independent test of the storage area.
- **Symptom:** A forced recovery lost a login of group 1. Its id was then added to group 2, which read group 1's trades.
- **Cause:** `add-login` and the leader's check of an attach compared only the firm, and the drop copy filtered by the control group's present logins.
- **Fix:** Both compare the logged risk group too, and the drop copy and the trade file filter by it. The leader refuses the attach before it proposes anything, so no rule changes. A node of 0.4.0 lacks the new admin route, and is asked only about the firm.
- **Test:** `keeps_the_trades_of_a_login_that_only_a_partition_knows_in_its_risk_group` in `crates/lotus/tests/members/storage/copies.rs`.

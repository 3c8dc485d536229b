# A firm with many limits could not stop a further group

- **Found by:** the independent test of the sizes area.
- **Symptom:** With limits for itself and 4,095 groups, a firm got `NotPermitted` for the kill switch of another group, which traded on.
- **Cause:** One bound counted the firm itself, the groups with limits and those with a switch.
- **Fix:** From rules version 5, limits and stopped groups have a bound of 4,096 each, and a group that has sent a request to the partition can always be stopped. The ledger does not know a login that never has, so that group is subject to the second bound.
- **Test:** `bounds_the_groups_with_limits_and_the_stopped_groups_separately_from_rules_version_5` in `crates/lotus-ledger/src/tests/risk_controls.rs`.

# The engagement of a group's kill switch was throttled

- **Found by:** the independent test of the controls area.
- **Symptom:** A broker engaged the switches of ten groups at once, and the later groups traded on.
- **Cause:** The gateway counted `GroupKillSwitch` against `mass_cancel_rate`, whatever `is_engaged`.
- **Fix:** No gateway counts an engagement. While its firm is beyond the allowance of no-ops, the leader admits one that is permitted and stops a running group, once in 100 ms. A bit for each group would have admitted a flood over 2^32 groups.
- **Test:** `gives_every_action_its_roles_throttle_and_order` in `crates/lotus-gateway/src/action_tests.rs`, and `admits_one_permitted_engagement_of_each_risk_group_until_its_release` in `crates/lotus-partition/src/allowances/tests.rs`.

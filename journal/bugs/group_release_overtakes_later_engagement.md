# A held release undid a later engagement of a group's kill switch

- **Found by:** the independent test of the controls area.
- **Symptom:** During a replay a release and then an engagement named one partition by different symbols. The release was applied last.
- **Cause:** `spans_instruments` omitted `GroupKillSwitch`, so the engagement refused only held requests with its own symbol.
- **Fix:** It follows `Action::sets_kill_switch`.
- **Test:** `gives_every_action_its_roles_throttle_and_order` in `crates/lotus-gateway/src/action_tests.rs`.

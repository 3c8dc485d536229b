# A repeated disconnect canceled auxiliary orders

- **Found by:** the independent test of the record area.
- **Symptom:** Orders that an auxiliary login entered between two copies of a `Disconnect` were canceled.
- **Cause:** The first copy cleared the session's policy, so later orders were not recorded as exempt.
- **Fix:** From rules version 5, only an ordinary login changes the policy, so every auxiliary order under it is exempt.
- **Test:** `keeps_an_auxiliary_order_through_a_repeated_disconnect_from_rules_version_5` in `crates/lotus-ledger/src/tests/format_3.rs`.

# The role `trade` could switch off the quote protection

- **Found by:** the independent test of the user area.
- **Symptom:** A login with only `trade` sent `SetQuoteLimits` with a window of 0, and removed what its firm's risk login had set.
- **Cause:** `allows_action` checked only the risk group for that request.
- **Fix:** From rules version 5 it needs `risk`, like `SetLimit`. A reset stays open to `trade`: it keeps the limits, and a maker needs it after every trigger. Cost: a maker that sets its own limits needs the role.
- **Test:** `gives_every_action_its_roles_throttle_and_order` in `crates/lotus-gateway/src/action_tests.rs`, and `keeps_the_permissions_of_rules_version_4`.

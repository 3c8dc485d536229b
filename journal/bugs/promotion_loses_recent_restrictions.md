# A promotion revived a login that was confirmed as revoked

- **Found by** the independent test of the admitted limits.
- **Symptom.** The standby site was down during `revoke-login`, and accepted that login's orders after its promotion.
- **Cause.** The command reported success when only the primary site had the change.
- **Fix.** Each command that can withdraw access takes effect at once, and then waits until the standby site has committed that version and [its effects](promotion_revives_orders_of_revoked_login.md). The requests of that site show it. Otherwise the command fails, and says where the change is in effect.
  `promote` has no `--unconfirmed-logins`, unlike `restore`: it cannot undo a confirmed revocation, and the operator has been told of any other. Kill switches and halts do not wait, because a promotion closes the market.
  **Cost:** these commands take about 0.1 s and a round trip longer, and fail after their timeout while the standby site is down.
- **Test.** `confirms_a_revocation_only_once_a_promotion_would_keep_it` in crates/lotus/tests/members/standby/secrets.rs. It replaces the original script, which expects the command to succeed while the standby site is down.

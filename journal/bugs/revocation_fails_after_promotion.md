# Every revocation failed after a promotion

- **Found by** the independent test of the procedures area.
- **Symptom.** It took effect, but waited for the lost site until its timeout.
- **Cause.** The record's peer counted as a standby site although the promotion had superseded it.
- **Fix.** No command waits for a site that the current promotion names. That includes `rotate-secrets --retire`.
- **Test.** `confirms_a_revocation_only_once_a_promotion_would_keep_it` in crates/lotus/tests/members/standby/secrets.rs.

# An old site that had retired a secret ignored the promoted site's token

Status: fixed

- **Found by** the independent test of the standby site.
- **Symptom.** The standby site was promoted between the two `rotate-secrets --retire` commands. A session that had logged in there filled the same resting order again at the old site.
- **Cause.** A site signed with its oldest secret, in case the other had missed the rotation. The other had instead retired that secret.
- **Fix.** Each site [records the other's keys](finalized_old_site_ignores_promotion_token.md), and signs with the newest that both have. A site retires only its older one, so that key stays valid there for one more step.
  `--retire` waits until a running other site signs with the new secret, which covers a rotation of both during a cut.
- **Rejected.** Retiring on the standby site first, or signing with the current secret: a switchover in mid-rotation exchanges the roles, and brings the gap back. Two proofs of 32 bits would be guessable.
- **Tests.** `is_superseded_by_a_token_of_a_site_that_has_yet_to_retire_its_old_secret` on real processes, and `verifies_the_other_sites_token_at_every_step_of_a_rotation`.

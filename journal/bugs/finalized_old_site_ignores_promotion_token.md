# A finalized old site ignored the token of a promoted site at the previous version

Status: fixed

- **Found by** the independent test of the standby site.
- **Symptom.** The upgrade was finalized while the link was cut, and the standby site was then promoted. A session that had logged in there filled the same resting order again at the old site.
- **Cause.** Version 5 derives the token's key from the admin secret, and each site signed and verified only by its own cluster version. `finalize` did not check that the standby site follows.
- **Fix.** A finalized site lists its keys in each answer to the other site, which records them in its control group. Until a site has that record, and while it has another site, it also verifies the proof of version 4.
  A site at version 4 verifies both kinds. `finalize` waits until the standby site's lag is under 1 s, which alone would leave a cut just after that check.
  It also succeeds only once that site has the version, because until then the previous release still starts there.
- **Cost.** The [holder of a retired secret](site_key_survives_secret_rotation.md) can forge a token until the other site's first answer after its finalization.
- **Tests.** `is_superseded_by_the_token_of_a_promoted_site_that_has_missed_the_finalization` in `lotus-sim`, and `verifies_a_token_without_a_secret_only_until_both_sites_are_finalized`.

# A cancel removed another order of its session after a failed replace had expired

- **Found by** the independent test of the cancels area.
- **Symptom.** After a duplicate replace had expired, the cancel of a second branch of failed replaces removed another order.
- **Cause, fix and test.** Those of [the redirected cancel](expired_duplicate_replace_redirects_cancel.md).

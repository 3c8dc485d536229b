# A cancel misses its order if an expired failed replace was retried

Status: open

- **Found by** the independent test of the cancels area.
- **Symptom.** The replaces of 1 by 2, 2 by 3 and 3 by 4 fail, and the first drops out of the connection's last 4,096 failed replaces.
  Its retry then succeeds. The cancel of 3 gets `UnknownOrder`, and the order stays live as 2.
- **Cause.** Probably that of [the redirected cancel](bug-expired_duplicate_replace_redirects_cancel.md): the expiry drops id 2 from the
  chain, so nothing leads from 3 to the order's new id.
- **Not fixed.** No change has been tried yet.
- **Test.** The known-issue script `cancel_misses_retried_replace_after_expiry.py`.

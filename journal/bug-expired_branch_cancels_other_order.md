# A cancel removes another order of its session after a failed replace has expired

Status: open

- **Found by** the independent test of the cancels area.
- **Symptom.** After a duplicate replace has expired, the cancel of a second branch of failed replaces removes another order.
- **Cause.** Probably the expiry of failed replaces beyond a connection's last 4,096, as in
  [the redirected cancel](bug-expired_duplicate_replace_redirects_cancel.md).
- **Not fixed.** No change has been tried yet.
- **Test.** The known-issue script `expired_branch_cancels_other_order.py`.

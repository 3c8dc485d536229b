# Cancel on disconnect precedes grace period

Status: fixed

- **Found by** the cluster seed 7006835 at `45682ad7`.
- **Symptom.** Cancel on disconnect fired 265 ms after an attach, with a grace period of 300 ms.
- **Cause.** The checker was wrong. The session's last login had ended at 1.29 s, and the cancel came at 2.55 s. The partition had no leader in between, and logged that login's attach at 2.29 s.
  The rule of [the earlier case](cancel_on_disconnect_follows_attach.md) excuses a late attach only while the client has no socket at all, and this client had one: its next `Logon` waited at a paused gateway, which never answered it.
- **Fix.** The journal's record of an attach names its node. An attach counts from an earlier close only while the session is not logged in anywhere and has no socket to *that* node.
  So the one new case that passes is an attach beside unanswered logins at other nodes, which cannot be its connection. An unanswered FIX `Logon` at the attach's own node still counts as before.
- **Tests.** `counts_the_grace_period_from_the_close_while_a_later_login_is_unanswered` builds the case. `counts_a_grace_period_from_the_close_only_for_an_attach_that_is_logged_while_offline` plants early cancels, also beside an offline interval of another node.

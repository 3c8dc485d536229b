# `lotus status` called the only gateway safe to stop

- **Found by:** a review of the code.
- **Symptom:** `stoppable_nodes` listed the only running gateway, without which no member can trade.
- **Cause:** It considered only the quorums of the groups.
- **Fix:** It omits the only node that accepts logins. `rolling-restart` still restarts that node, because an upgrade has no other way.
- **Test:** `does_not_call_the_only_running_gateway_stoppable` in `crates/lotus/tests/members/stoppable_nodes.rs`.

# A restarted node with a gap that only a dead peer could fill stayed unready

- **Found by:** reading the readiness rule; an independent test then showed it.
- **Symptom:** It answered 503 on `/ready` while that peer was down, although it voted and served orders.
- **Cause:** The gaps at the end of Recovery counted unless every voting peer reported a backfill, which a dead one does not.
- **Fix:** They no longer count once every reachable voter has answered that it lacks each of them. Ignoring dead peers alone would have been wrong: beside a survivor with one small gap, an empty node would be ready before it had copied the rest. The dead peer may hold the last copy, but it is not ready itself, so "every node is ready" still means that a disk can be replaced. When it returns, the gap counts again.
- **Test:** `is_restored_after_a_restart_once_only_a_dead_peer_can_fill_its_gap`.

# A resumed node rejected a valid new secret permanently

- **Found by:** the independent test of the operator's tools.
- **Symptom:** `replace-secret` was confirmed while a node was paused or isolated. Just after its return, that node answered the new secret with `BadCredentials`.
- **Cause:** [the earlier fix](cut_off_node_rejects_new_secret.md) covered only the isolation itself, and not the time until the node has the records.
- **Fix:** a command waits for every node that answers and is not isolated. So after an isolation or a pause of [200 ms](short_pause_rejects_new_secret.md), a node answers a failed authentication
  with `Move` until it has the records of a majority, or of the peers that answer if no majority is reachable. The feed thread also does so while its copy of the logins is that old.
- **Cost:** one round of queries after each such absence, during which a wrong secret gets `Move`.
- **Test:** `rejects_no_secret_that_was_added_during_a_pause_or_cut_of_the_gateway` in `lotus-sim`.

# `lotus status` did not name the node that a skip waits for

- **Found by:** the independent test of load and faults, from reading.
- **Symptom:** with replicas in `awaiting_skip`, it said `a recovery, a rebuild or an election`.
- **Cause:** `describe_wait` had no case for that phase.
- **Fix:** it names the unreachable replicas.
- **Test:** `names_the_node_without_which_no_command_is_skipped` in `lotus-admin`.

# The status called a relay safe to stop

- **Found by:** the independent test of the consensus area.
- **Symptom:** With one cut path among three nodes, `lotus status` listed the relay as stoppable, and stopping it stopped the venue.
- **Cause:** The status counted ready replicas. Only `rolling-restart` knew about relays.
- **Fix:** `survives` and the stoppable nodes come from one function, which asks whether a working voter still reaches a quorum without the failed nodes. It assumes that no other relay takes over.
- **Test:** `calls_only_the_ends_of_a_relayed_link_stoppable`, `needs_a_relay_only_if_no_quorum_is_connected_without_it`.

# A rolling restart failed if a node ended before it had answered

- **Found by** a test of real processes on a host without spare CPU time.
- **Symptom.** `rolling-restart` stopped with "POST /restart failed: Peer disconnected".
- **Cause.** By reading, the node starts its restart at once, and a delayed HTTP thread then never sends the answer.
- **Fix.** After a closed connection the command waits for the node's new incarnation, as it does after an answer. That also covers nodes of 0.4.0, which a change of the server would not.
- **Test.** `awaits_the_restart_of_a_node_that_ends_before_its_answer` in `lotus`.

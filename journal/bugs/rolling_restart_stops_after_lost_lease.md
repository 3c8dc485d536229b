# A suspended rolling restart stopped a node without the lease

- **Found by:** a review of [the earlier fix](rolling_restart_ignores_lost_lease.md).
- **Symptom:** A command that was suspended between its last renewal and the stop could stop a node while another command stopped a second.
- **Cause:** Only the command checked its lease, and any time can pass between a check and its request.
- **Fix:** The request names the command, and the node restarts only while that holds its lease. With `--command` the gap remains: the operator's shell command stops the node with a signal, which is the same whether or not that command was suspended beforehand. A node of 0.4.0 does not check either.
- **Test:** `restarts_no_node_for_a_command_whose_lease_another_has_taken`. The known-issue script `rolling_restart_stops_after_lost_lease.py` shows the gap of `--command`.

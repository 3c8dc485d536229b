# A suspended rolling restart stopped a node without the lease

Status: fixed

- **Found by:** a review of [the earlier fix](rolling_restart_ignores_lost_lease.md).
- **Symptom:** a command that was suspended between its last renewal and the stop could stop a node while another command stopped a second.
- **Cause:** only the command checked its lease, and any time can pass between a check and its request.
- **First fix:** the request names the command, and the node restarts only while that holds its lease. With `--command` the gap remained, because a signal names no command.
- **Second fix:** before the shell runs, the command *pins* its lease on every node, so that it cannot expire, and unpins it once the shell has exited. No timeout can replace that: a suspended shell may continue at any time.
  The shell inherits the lock of `restart-command.lock`, so the next command in that directory unpins the lease of a killed one by itself. From another directory, `--earlier-command-has-ended` does.
- **Cost:** after a kill in `--command`, the next rolling restart waits 10 s from its own start. A node of 0.4.0 neither checks nor pins a lease.
- **Tests:** `restarts_no_node_for_a_command_whose_lease_another_has_taken`, `keeps_a_pinned_lease_until_its_shell_command_has_ended`, and
  `restarts_no_node_while_the_shell_command_of_a_killed_rolling_restart_can_stop_one`, which replaces the reproduction: that required the second command to get the lease.

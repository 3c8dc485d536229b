# `replace` waited without a cause while a second dead node had yet to get or lose its vote

- **Found by:** the independent test of the changes of voters.
- **Symptom:** The command said only "node 0 holds 2 replicas" until its timeout: after three of five machines were lost, or if two nodes died during a change of `replicas`.
- **Cause:** A retiring replica [is released](replace_waits_beside_second_dead_node.md) only once its group has settled, and a dead target voter without a vote prevents that.
- **Fix:** A leader also reports a move as settled if every member is a target voter and one that has yet to join is suspected. That ends the case after a forced recovery. During a change of `replicas` the old replica still votes, and only the second dead node could take its vote or allow the step to three. The command then names that node, and ends once it has returned or has a replacement.
- **Test:** `ends_a_move_beside_a_dead_new_voter_only_if_no_retiring_replica_is_a_member`.

# A standby said `is_current` during an election although it lacked an acknowledged order

- **Found by:** the independent test of the record area.
- **Symptom:** With slow disks, its feed said so for 2 s after the acknowledgement.
- **Cause:** It took the commit index in any message of its leader as evidence. A new leader's index can be below its predecessor's until an entry of its term has committed.
- **Fix:** A message counts only once the standby has committed an entry of the current term. `find_evidence_time` already had that rule, and now shares it. Cost: one comparison for each message. If a new leader's first commit takes over 200 ms, the standbys are not current meanwhile, also after a hand-over.
- **Test:** `is_not_current_with_the_commit_index_of_a_leader_that_has_committed_no_entry_of_its_term`.

# After a forced recovery, every node was ready while one disk held the only copy

- **Found by:** the independent test of the core. Release 0.4.0 has it too.
- **Symptom:** After `force-recovery --majority-lost` the empty nodes answered `/ready` with 200 at once. An operator who then replaced the survivor's disk lost acknowledged trades.
- **Cause:** Their replicas are no members, so they counted as learners that healing has added.
- **Fix:** A target voter of a group with fewer than three voters, and fewer than its target, stands in for a lost copy. It is restored only once its vote has committed and it has the history. A group that grows from three to five is not affected.
- **Cost:** If healing rebuilds such a group on running nodes, those are unready meanwhile.
- **Test:** `is_not_restored_after_an_override_until_it_votes_and_has_the_history`.

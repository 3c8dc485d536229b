# A forced recovery hung if one survivor contradicted the other's commits

Status: fixed

- **Found by** group seed 8,200,011,732, and on real processes by the independent test of the admitted area.
- **Symptom.** Damage had ended one survivor's log at a committed entry. The other had an uncommitted tail of a higher term, which the lost leader had overwritten. The first never voted, and the command had nothing left to force.
- **Cause.** The override took the higher term for the most recent log. Raft's rule assumes that the later term which committed those entries is in some log, and damage had removed it.
- **Fix.** At its override, a replica drops its entries of a higher term than a commit that an answerer reports and its log lacks. A replica that was forced to copy such a log stops the group again, so a source that had not restarted takes part in the next override, which the command issues by itself: it forced each replica once, and now repeats that for one without a log to copy.
  - Argument: an entry of a higher term in a log that lacks a committed entry of the same fork can never commit, so nobody was told of it. Only an override truncates, and it has erased the lineage's record.
  - Rejected: truncating on any gossiped position, which would change logs outside a forced recovery. Letting the holder of the commit append an entry of the override's term lets two survivors write different entries at one position.
- **Test.** `forces_survivors_of_which_one_contradicts_the_commits_of_the_other`, which replaces the expected failure. The group simulation now requires the entries of the uncontradicted log.

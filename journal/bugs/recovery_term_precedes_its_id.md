# A node stored a recovery's term before its id

Status: fixed

- **Found by** a review of [the recovery list](../recovery-identity.md).
- **Symptom.** A node that had missed a forced recovery crashed while it adopted the list. Its log then had that recovery's term, but its list was a prefix of every other.
  After a second recovery from older disks with an earlier clock, it was admitted with the higher term, and could stop the partition.
- **Cause.** The list was written in the background while the link already delivered entries.
- **Options.** Ordering the write before the journal's fails on a full disk. Pausing the link delays heartbeats. Closing a link whenever a list grows would cause elections in healthy partitions at every forced recovery.
- **Fix.** A list that the receiver has not stored closes the connection. A node announces a longer list only when it is about to use it, after the command has stored it on every reachable node, so only an unreachable one loses its links.
- **Cost.** A node that has missed a recovery connects one attempt later, [also with a full disk](full_node_misses_recovery.md).
- **Test.** `stores_no_term_of_a_recovery_before_its_id`.

# A node with a full disk could not connect after a forced recovery

Status: fixed

- **Found by** a review of [the fix that stores a recovery before its terms](recovery_term_precedes_its_id.md).
- **Symptom.** A node had missed a forced recovery, and another program had used up its disk. It got no link until space was freed.
- **Cause.** A node connects only once it has stored its peers' list of recoveries, and that write creates a file.
- **Fix.** A start allocates a file of 4 KiB. If the disk is full, the list is written into that, synced and renamed. Deleting the file first would give its space to the other program. Cost: that space. It serves one write for each start, and none on a file system that copies on write.
- **Test.** `stores_the_recoveries_atomically_on_a_full_disk`.

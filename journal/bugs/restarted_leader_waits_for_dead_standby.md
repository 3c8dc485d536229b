# A leader that crashed together with a standby did not rejoin

Status: fixed

- **Found by** the independent test of the admitted area.
- **Symptom.** The leader and a standby were killed, and the leader restarted beside the third replica. It waited for the standby. Under load that was [the usual case](crash_of_all_nodes_leaves_partitions_stopped.md).
- **Cause.** A standby counts its leader's entries as final, so a resumed leader must first regain all that it has sent. Only the dead standby had those that the leader had not synced.
- **Fix.** The leader copies each unsynced entry into a second file in its machine's memory before it sends it. The next process of that lineage appends them to its log, as not yet durable.
  - Argument: only an entry whose predecessor is the log's last entry is appended, and none above the stored term. That is the disk of a crash just after the pending write, or the log of a restarted replica process, and both were safe already. The rule that a leader needs what it has sent is unchanged, so missing or full memory only brings the wait back.
  - Rejected: a fence term without an operator, because no file would tell a later forced recovery from that standby. Sending only synced entries would add the leader's sync to every order.
  - Cost: one copy of each entry, without an allocation, and 1 MiB of `/dev/shm` for each replica. Two buffers alternate, so a fast disk keeps using the same cache lines.
- **Second fix.** Beyond 512 KiB of unsynced entries, as under load with a slow disk, the wait recurred. Each buffer is now a file that grows in steps of 512 KiB, up to the leader's limit of 64 MiB of unsynced entries, and shrinks at the next tick after the disk has caught up. Growth leaves 8 MiB of `/dev/shm` free; only then does the wait return.
  - Rejected: sending no entry that does not fit. A leader with a slow disk would then delay commits that its standbys can make alone.
- **Tests.** `regains_more_unsynced_entries_than_its_memory_has_held_at_first`, `regains_from_its_memory_an_entry_that_it_has_sent_only_to_the_silent_voter`, and those in `sent_entries.rs`. Group seeds have no such memory, 256 bytes or 4 KiB, which can grow to four times that.

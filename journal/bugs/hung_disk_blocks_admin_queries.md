# Admin queries went to a replica whose disk hung

- **Found by:** the independent test of the storage area.
- **Symptom:** `admin orders` and `trade-file` had no result after 25 s, although two replicas were healthy.
- **Cause:** The replica applied entries from memory, so it looked current, and the client waited 120 s for its page.
- **Fix:** A node whose disk hangs declines both the selection of a replica and the [probe of long
  requests](backup_hangs_on_paused_node.md). A full disk can still be read, and does not count.
- **Test:** `offers_no_replica_on_a_hung_disk_to_history_queries` in `crates/lotus/tests/members/node_commands.rs`.

# `lotus backup` hung on a paused node

- **Found by:** the independent test of the operations area.
- **Symptom:** It waited without output, and held the lock of its directory.
- **Cause:** Each request had a timeout of 12 hours and no other check.
- **Fix:** The client probes the replica during a long request, and gives up after 5 s without a positive answer. The backup then
  fails and can be run again. Continuing at the next leader could leave two copies of a partition.
- **Test:** `abandons_a_long_request_when_its_node_stops_answering` in `crates/lotus/tests/members/node_commands.rs`.

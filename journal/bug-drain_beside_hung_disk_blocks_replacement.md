# A drain beside a hung disk blocked the replacement of that node

Status: open

- **Found by:** the independent test of the availability area.
- **Symptom:** The drain never finished, and then neither did `replace` for the node with the hung disk. Trading continued.
- **Cause:** A voter leaves only once all remaining ones are complete, and the planner amends a move under way only for a dead
  voter. The check before a drain considered only nodes that are down.
- **Fix:** `drain`, `remove` and `replace` refuse to start the drain while another voter of the node's partitions, or every possible
  destination, reports a stalled disk. The node with that disk can then be replaced first. That alone missed the hung disk of an
  idle cluster, so the commands first make every node write. Cost: a drain starts two election timeouts later, by default 1 s.
- **What remains:** The planner is unchanged. The same state follows if a disk starts to hang during the move.
  Stopping the node with that disk should let healing amend the move.
- **Test:** `refuses_a_drain_that_a_hung_disk_would_keep_from_finishing` and `detects_the_hang_of_an_idle_disk_with_a_probe` in
  `crates/lotus/tests/members/node_commands.rs`.

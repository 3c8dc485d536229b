# A drain beside a hung disk blocked the replacement of that node

- **Found by:** the independent test of the availability area.
- **Symptom:** The drain never finished, and then neither did `replace` for the node with the hung disk. Trading continued.
- **Cause:** A voter leaves only once all remaining ones are complete, and the planner amends a move under way only for a dead
  voter. The check before a drain considered only nodes that are down.
- **Fix:** `drain`, `remove` and `replace` refuse to start the drain while another voter of the node's partitions, or every possible
  destination, reports a stalled disk. The node with that disk can then be replaced first. That alone missed the hung disk of an
  idle cluster, so the commands first make every node write. Cost: a drain starts two election timeouts later, by default 1 s.
  If the disk starts to hang during the move, `replace` now works too: the planner amends a move for a draining voter that is not
  ready. The first drain ends with that replacement.
- **Test:** `replaces_a_node_whose_disk_starts_to_hang_during_the_drain_of_another`,
  `refuses_a_drain_that_a_hung_disk_would_keep_from_finishing` and `detects_the_hang_of_an_idle_disk_with_a_probe` in
  `crates/lotus/tests/members/node_commands.rs`.

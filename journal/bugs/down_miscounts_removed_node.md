# `lotus down` printed "Stopped 4 of 3 nodes"

- **Found by:** the independent test of the operator's tools, as a lead.
- **Symptom:** that output, directly after a `replace`.
- **Cause:** the removed node was still running, but counted only as stopped.
- **Fix:** the total includes it.
- **Test:** `counts_a_removed_node_that_it_stops_among_the_nodes` in `crates/lotus/tests/members/node_commands.rs`.

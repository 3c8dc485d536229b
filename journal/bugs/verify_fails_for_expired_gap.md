# `journal verify` failed for entries that retention had removed

- **Found by:** the independent test of the fixes of operators' commands.
- **Symptom:** A cluster with `retained_days` was stopped directly after a node's catch-up. `verify` said that the node "lacks entries" until the next start.
- **Cause:** A replica learns only in memory that its peers have expired a gap, and stores its own first index later, when it removes that day.
- **Fix:** With `retained_days`, the offline commands report no gap that ends before the first index of every other replica. They replay no such entry.
  Without that setting the gap is still a defect, because the node should have everything.
- **Test:** `verifies_a_journal_whose_gap_has_expired_on_the_peers` in `crates/lotus/tests/members/node_commands.rs`.

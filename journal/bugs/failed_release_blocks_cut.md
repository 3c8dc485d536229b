# One full node that did not answer made `cut-journal` fail

- **Found by:** a lead of the independent test of the operations area.
- **Symptom:** the command ended with "cannot release the disk reserve", and freed no space on the other nodes.
- **Cause:** it required an answer from every full node, also from one that no quorum needed.
- **Fix:** it asks all of them, names those that fail, and submits the cut. That fails by itself if a partition has no quorum.
- **Test:** `cuts_the_journal_although_a_full_node_outside_the_quorum_keeps_its_reserve` in `crates/lotus/tests/members/node_commands.rs`.

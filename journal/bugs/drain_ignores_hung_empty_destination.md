# A drain was not refused if its only destination had a hung disk and no partition

**Found by.** The independent test of the core area.

**Symptom.** The drain started, and the new replica stayed `joining` until the command's timeout.

**Cause.** The probe before a drain wrote through a replica, and a stall showed only in a replica's status.

**Fix.** A node without a partition writes and syncs a file in its data directory. If that fails or takes 2 s more than two
election timeouts, the node counts as stalled.

**Test.** `refuses_a_drain_whose_only_destination_has_a_hung_disk_and_no_partition` in `crates/lotus/tests/members/node_commands.rs`.

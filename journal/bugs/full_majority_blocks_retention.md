# Full disks blocked the commands that free them

**Found by.** The independent review of the cases that earlier fixes had left (area remainders).

**Symptom.** With two of three disks at level `full` and no closed day, `retained_days`, `rolling-restart` and `cut-journal` freed no space.

**Cause.** A cut is a log entry, and a full replica stores none. `rolling-restart`, which applies the setting, waited for those
replicas to become ready.

**Fix.** `cut-journal` first releases the reserve of each full disk, if its node has `retained_days`. The
replicas treat that disk as `critical`, so orders stay refused, until it has an eighth of `disk_reserve_size` left or leaves the
level. Raft sees only an existing change of level. `rolling-restart` takes full nodes first, and waits neither for their own
replicas nor for a group that full disks have stopped; for that group it equals a stop and start of the cluster. It still does not
stop a node that a working quorum needs. Below that eighth only the operator can free space, because a cut needs some.

**Test.** `restarts_nodes_and_cuts_the_journal_although_most_disks_are_full` and
`restarts_the_only_node_with_a_full_disk_but_no_node_of_the_remaining_quorum` in `crates/lotus/tests/members/node_commands.rs`, and
`admits_writes_from_a_released_reserve_down_to_its_last_eighth` in `crates/lotus-journal/tests/storage/journal.rs`.

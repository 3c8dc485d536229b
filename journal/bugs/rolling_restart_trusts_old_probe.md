# `rolling-restart` stopped a node beside a disk that had started to hang during its wait

- **Found by:** a lead of the independent test of recovery.
- **Symptom:** the command waited for a replica, an idle peer's disk hung meanwhile, and the node was then restarted.
- **Cause:** it probed the disks once, before a wait of up to `--timeout`.
- **Fix:** it stops a node only if the first status after a probe allows that. Cost: twice `election_timeout` after each wait.
- **Test:** `probes_the_disks_again_after_waiting_to_restart_a_node` in `crates/lotus/tests/members/node_commands.rs`.

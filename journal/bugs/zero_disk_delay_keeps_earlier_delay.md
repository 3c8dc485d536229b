# A disk delay of zero kept the earlier delay

- **Found by:** a test of slow disks; an independent test then showed it.
- **Symptom:** `lotus fault slow-disk=0:node=N` exits with 0 and prints "Started", but does not end an earlier delay of that node's syncs.
- **Cause:** `Impairments::list_changes` (crates/lotus-bench/src/fault/effects.rs) sends `SetSyncDelay` only if the delay differs from the previous one. Each command assumes that this is 0, so it sends no request for 0.
- **Fix:** "No delay requested" and a delay of zero are different values. Link delays and losses already had that distinction.
- **Test:** `sends_a_disk_delay_of_zero_to_its_target_only`; `calls_no_node_stoppable_between_the_probes_of_a_slow_disk` ends its fault that way.

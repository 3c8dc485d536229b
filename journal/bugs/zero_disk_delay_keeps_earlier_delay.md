# Open: `zero_disk_delay_keeps_earlier_delay`

- **Found by:** a test of slow disks; an independent test then showed it.
- **Symptom:** `lotus fault slow-disk=0:node=N` exits with 0 and prints "Started", but does not end an earlier delay of that node's syncs.
- **Cause:** `Impairments::list_changes` (crates/lotus-bench/src/fault/effects.rs) sends `SetSyncDelay` only if the delay differs from the previous one. Each command assumes that this is 0, so it sends no request for 0.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/remainders/zero_disk_delay_keeps_earlier_delay.py`, which is expected to fail.

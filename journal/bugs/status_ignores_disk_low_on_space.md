# The status ignored a disk that is low on space

- **Found by:** the independent test of the consensus area.
- **Symptom:** Beside a critical disk every node was stoppable, but stopping a healthy one made the venue refuse orders. `rolling-restart` stopped it too.
- **Cause:** Such a replica counted as ready, although a partition refuses orders once its quorum needs it.
- **Fix:** It does not count towards a partition's [quorum](status_calls_relay_safe_to_stop.md). `rolling-restart` takes its node first, and then waits for space as it does beside a full disk, unless the partition refuses orders already.
- **Test:** `stops_only_the_node_whose_disk_is_critical`.

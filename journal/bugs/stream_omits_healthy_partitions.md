# A stopped partition stopped the whole stream

- **Found by:** the independent test of the user area.
- **Symptom:** While one partition had no quorum, no run delivered a trade of the later partitions.
- **Cause:** The partitions were read in order, and the first that no node served ended the run.
- **Fix:** They are [polled independently](stream_stalls_on_paused_node.md). A stopped one causes a warning, and is read when it returns. The run still fails if no partition answers, or if a history cannot be read, because waiting does not bring back an expired day.
- **Test:** `reads_the_other_partitions_beside_a_paused_node_and_a_stopped_partition`, `warns_of_a_stopped_partition_but_fails_for_a_history_that_cannot_be_read`.

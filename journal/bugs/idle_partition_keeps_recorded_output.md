# An idle partition kept its recorded output on a short disk

- **Found by:** the independent test of the storage area.
- **Symptom:** An idle partition's recorded output does not give way under twice the reserve, so the disk turns critical and orders can be refused.
- **Cause:** `PartitionState::maintain_recording` in crates/lotus-partition/src/recording/mod.rs starts an update only at the level `critical`. Above it, `ChunkStore::update_chunks` runs only when that same partition writes a chunk.
- **Fix:** The periodic check compares the disk monitor's last measurement with the same threshold that the update uses, twice the reserve.
- **Test:** `gives_up_the_chunks_of_an_idle_partition_before_the_disk_is_critical` in the simulator.

# Open: `idle_partition_keeps_recorded_output`

- **Found by:** the independent test of the storage area.
- **Symptom:** An idle partition's recorded output does not give way under twice the reserve, so the disk turns critical and orders can be refused.
- **Cause:** `PartitionState::maintain_recording` in crates/lotus-partition/src/recording/mod.rs starts an update only at the level `critical`. Above it, `ChunkStore::update_chunks` runs only when that same partition writes a chunk.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/storage/idle_partition_keeps_recorded_output.py`, which is expected to fail.

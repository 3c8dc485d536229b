# Two group seeds did not finish a catch-up in time

- **Found by** the group simulation, seeds 814160695 and 817040587.
- **Symptom.** A learner was still copying 2,600 or 4,800 entries, four in a chunk, after the limit of 5 s.
- **Cause.** A catch-up read, sent and stored each chunk before it requested the next, so the two disks never worked at once.
- **Fix.** It requests a chunk while it stores the previous one, as a backfill does, if its log has no unarchived entry that the result could affect. The limit is unchanged.
- **Test.** `copies_a_long_log_in_small_chunks_to_a_learner_in_time` runs both seeds, with the planted bug `AwaitEachChunk`.

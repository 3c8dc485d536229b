# The first trace after a restart takes time in proportion to the day

Status: fixed

- **Found by** an independent test of the operators' commands at large sizes.
- **Symptom.** After a clean restart, the first `lotus admin trace` of a new order took 6 s behind 6 million requests in its partition, and 22 s behind 20 million. The next took 15 ms.
- **Cause.** A stop loses the open chunk of the [recorded output](../recorded-history.md). A job recorded it again from 1 s after the rebuild, but a trace that had started before found that gap, and replayed its whole day.
- **Fix.** The rebuild replays those entries anyway, and now records what follows the last file. It can reach only what follows the newest snapshot, so a chunk also ends after each snapshot.
  Replaying only the gap in each trace was rejected, because it would take up to two snapshot intervals, and memory for the gap.
- **Cost.** One more chunk file for each snapshot. A rebuild records at most eight chunks, so a replica that was absent for long still has a gap for a while.
- **Test.** `traces_an_order_from_the_chunks_directly_after_a_restart` in `lotus-sim`.

# Six loops can hold the scheduler for over 1 ms

Status: open

- **Found by** the review of the manual against the promises of 0.2.0.
- **Symptom.** The manual requires every loop of unbounded length to yield, and [lists six](../../docs/internals/bounded-work.md#loops-that-do-not-yield) that do not.
  The longest is a checkpoint, which copies up to 64 MiB after the archive has stalled. The times are estimates.
- **Cause.** A checkpoint is one record. [Splitting it changes recovery](../remaining-loops.md#not-changed).
- **No fix was built.** Encoding the record lazily in the log writer would pass the test, but the replica still clones every entry first, and the record's ticket
  needs the length of each. Postponing the checkpoint until the archive has caught up leaves the copy of a replica that leaves. Neither affects the other five loops.
- **Test.** `known_issue_long_loops_do_not_yield` in `crates/lotus-journal/tests/storage/allocation.rs` shows the checkpoint.

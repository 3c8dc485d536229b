# A large mass cancel overflowed a peer link

**Found by.** The independent test of the overload area.

**Symptom.** The reports of a million cancellations reset the link to their gateway. With the third node down, other firms'
sessions were logged out.

**Cause.** The leader wrote reports as fast as it applied them, whatever the backlog of the link.

**Fix.** A stream closes once it has added 8,192 reports to a backlog above 1 MiB, or when the backlog exceeds 16 MiB. Paced
replays bring the rest. The notice follows the backlog, so the gateway reopens the stream only after that has drained. Closing at
the limit for log entries, 8 MiB, would already have stopped the replication of the other partitions. The cost is that this
gateway's sessions attach to the partition again.

The first attempt made a single fill inside a large sweep wait for a job. The leader now keeps the first 128 unsent reports of
each session in memory.

**Test.** `replays_the_reports_of_a_mass_cancel_that_the_link_cannot_take` in `crates/lotus-sim/src/tests/link_backlog.rs`.

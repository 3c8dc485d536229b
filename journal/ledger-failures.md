# Confining a defect of the ledger

Every replica runs the same code on the same log, so a defect fails all of them at once. In 0.4.0 only a panic inside a book was contained.
One valid order [hung a partition for good](bugs/fill_or_kill_hangs_partition_forever.md), and a panic outside a book would have ended every node.

| Failure | Detection | Effect |
|---|---|---|
| A panic in the ledger or its sink | `catch_unwind` around each slice, which returns the command's position | A rebuild. A second failure there stops the replica |
| An entry that cannot be decoded, or a panic of the rebuild | the rebuild's result | The replica stops |
| Any other crash loop | over 50 starts of the applier in 5 s | The replica stops for 5 s |
| A replay of applied entries fails | the job's result | The job is repeated, and trading continues |

A stopped replica replicates and votes, so the partition's log stays safe and a repaired release continues from it. The stop is not stored:
every restart tries again, which is how that release takes over.

## Rejected

- **Skipping the command,** as after a book's panic. Outside a book it may be a kill switch or an end of day, and no instrument confines the damage.
- **Deciding an outcome from the number of steps.** Caches make it differ between replicas.
- **A limit inside `charge_reductions`.** It adds a comparison to every request, and misses a loop that charges nothing.

## Removed: a step limit and a watchdog

Both were built to stop a replica whose command never ends. The first panicked after 2^20 steps without output, if those were more than the estimated snapshot has bytes.
The second saw 20 s of a thread's CPU time in one step, and executed the process again with that replica stopped.
[A valid command exceeded the first](bugs/quote_protection_stops_all_replicas.md) in the first independent test. Every replica runs that command, so a wrong guess ends the partition for good,
whereas a long command only delays it. No rule was found that is right by construction:

| Rule | Why not |
|---|---|
| A larger bound, from sessions times instruments | Every present and future continuation needs its own proof, and a mistake is a permanent outage |
| Progress is a new command position | Preparations repeat one position for as many steps as a book is deep |
| Progress is a charged reduction | The known endless loop charged them. Valid steps sort, copy and grow tables without charging |
| A state that repeats | The continuation and the books' caches have no digest, and a loop that counts never repeats |
| CPU time of one step | A halt withdraws all of an instrument's quotes in one step, and a credit update visits every account. Neither the venue's size nor the machine's speed has a bound |

So [an endless command hangs its partition](bugs/endless_command_hangs_partition.md), as in 0.4.0. The tests of released logs and of preparations bound the steps instead, where a wrong bound costs only a failed test.

## Upgrading a partition that hangs

`rolling-restart` refused a venue of 0.4.0 with the hanging order, because no standby was ready. A replica that is behind and has made no progress for 10 s
now counts as stalled. It may restart beside other stalled replicas, and must then become ready before the next one does. A long rebuild looks the same; restarting it costs only its progress.
With real binaries, the partition traded again and `journal verify` agreed, both from the live hang and after a restart of all nodes had left it rebuilding.

## The property test

`crates/lotus-ledger/tests/properties` compares a ledger with full caches and a twin that restarts. With undirected seeds, each bug took about 10,000 seeds and one was never reached.
Half of the seeds now have two firms, one instrument, and purchases whose limits bind at an offer. With each fix undone, its 3,000 seeds failed this often:

| Bug | Seeds |
|---|---|
| Any outcome that reads `firm_depths` | 27 |
| Of that cause, the purchase at the close alone | 11 |
| The fill-or-kill loop | 2 |

# Confining a defect of the ledger

Every replica runs the same code on the same log, so a defect fails all of them at once. In 0.4.0 only a panic inside a book was contained.
One valid order [hung a partition for good](bugs/fill_or_kill_hangs_partition_forever.md), and a panic outside a book would have ended every node.

| Failure | Detection | Effect |
|---|---|---|
| A panic in the ledger or its sink | `catch_unwind` around each slice, which returns the command's position | A rebuild. A second failure there stops the replica |
| An entry that cannot be decoded, or a panic of the rebuild | the rebuild's result | The replica stops |
| Steps without end | over 2^20 steps without output, and more than the estimated snapshot has bytes | A panic |
| One step without end | a watchdog thread sees 20 s of the thread's CPU time in it | The process executes itself again, with that replica stopped |
| Any other crash loop | over 50 starts of the applier in 5 s | The replica stops for 5 s |
| A replay of applied entries fails | the job's result | The job is repeated, and trading continues |

A stopped replica replicates and votes, so the partition's log stays safe and a repaired release continues from it. The stop is not stored:
every restart tries again, which is how that release takes over.

## Rejected

- **Skipping the command,** as after a book's panic. Outside a book it may be a kill switch or an end of day, and no instrument confines the damage.
- **Deciding an outcome from the number of steps.** Caches make it differ between replicas.
- **A limit inside `charge_reductions`.** It adds a comparison to every request, and misses a loop that charges nothing.
- **Wall time for the watchdog.** Rebuilds run at a low priority, and a paused process would look hung.
- **An abort, with a note in machine memory.** A node without a service manager would stay down. An `exec` keeps the process id, and passes the note in its environment.

The watchdog's cost: if the step runs on a scheduler thread, the node serves nothing for those 20 s.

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

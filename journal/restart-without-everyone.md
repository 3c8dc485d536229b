# A restart that does not need everyone

## Problem

Recovery asked every member, because any disk may be silently old. So a crash beside a dead node stopped the partition, and the only way on was a forced recovery,
which closes the market. Clean-stop tokens covered one part of one case.

## Options

| Option | Verdict |
|---|---|
| Ask a majority | Loses data: an unasked leader still counts the lost disk's acknowledgement |
| Extend the tokens to crashes | [Impossible](bugs/restart_beside_dead_replica_waits.md) with the disk alone |
| A record in the machine's memory | An old machine keeps a record and a disk that agree, after the node has run elsewhere |
| **That record, and an id that a quorum must hold** | Chosen. No message or write on the order path, only a few stores to a mapped page for each batch |
| The leader removes and adds a blocked voter | Added for more than three voters. It needs no new argument, since any change of the voters is safe |

The tokens are deleted. They survived a reboot, which the record does not, so a clean stop and a reboot beside a dead one of three now needs `resume-without`.
[They conflict with that command](bugs/reboot_beside_dead_replica_waits.md).
Linux does not show a virtual machine's generation id to a process, so a revert with memory is [detected only by the clocks](bugs/reverted_machine_loses_orders.md).

## The model

`tests/restart_model.rs` uses stateright. It checks that a replica which votes again has every promise of its node, and leaves elections to Raft's own proof. It has
3.6 million states in five logs with changes of the voters, takes 16 s of processor time, and finds each of eight planted defects. It changed the design three times.

1. **Two nodes that both return to earlier machines vouch for each other,** even if one of their logs is unchanged: that one has forgotten a probe. They see what two processes see
   that crashed together, so no rule separates the two. Counting only holders that are not restarting would end it, and also the case that `lotus down` and `up` produce. A return to an earlier machine therefore counts as an old disk.
2. **The existing full Recovery [lost an entry](bugs/restarted_leader_hides_counted_promise.md)** among five voters, and the new rule would have extended that to three.
3. **Wrong guess:** that handing out ids as early as possible is the worst case. Overwriting a held id removed the stale ones, and hid a planted defect. Only a missing id is learned now, as in the code.

## A leader's unsynced entries

Among three voters, a standby counts the entries of its leader as final, because a restarted leader had to ask it. A resumed one need not.

| Option | Verdict |
|---|---|
| Delete the two shortcuts that rely on this | Simplest, and always resumes. It reopens two fixed bugs, of which one sets aside the last copy of an entry |
| Require a disk with every proposal, as the tokens did | A leader that crashes under load nearly always lacks one |
| **Record what was sent to each voter** | Chosen. Nothing recent was sent to a node that died earlier. The leader waits only if it and a standby fail within about a millisecond, the third replica lacks that entry, and the standby stays down |

Under load that wait was the usual case, so the leader now also [keeps those entries in its machine's memory](bugs/restarted_leader_waits_for_dead_standby.md).

## What the group simulator found

Half of its seeds now kill processes, move nodes to other machines and back, and replace disks under a kept record.

- The leader demoted a blocked voter while the others were no quorum. The demotion never committed, and the group lost the one vote that could have resumed it. It now checks that first.
- A removed voter leaves four, so two further permanent failures need `--majority-lost` and not the plain override. The simulated operator now knows that.

## Second reading of the changed tests

| Change | Verdict |
|---|---|
| The simulated operator, after group seeds 22756 and 44723 | The test was wrong. In both, damage to all three survivors returned their logs to a configuration of four voters, of which two were lost. That is no quorum, and the survivors offered `--majority-lost`. The first replacement was too broad: after any removal of a voter it never tested the plain override again. It now does, unless the survivors' logs may end in such a configuration |
| The simulator stops at a supervisor with a chance of 15% instead of 5% | The test was wrong: its assertion that each kind of process crashes held by luck. No check or limit changed, and the assertion gained a kind. About a quarter fewer crashes hit a leaf |
| The wait for a backfill | [Wrong, and now as strict as before](bugs/replica_recovers_after_faults_end.md) for everything but the backfill itself |

A cut-off standby is [fenced](bugs/resume_without_leaves_standby_unfenced.md) now.

## The check of the changes for 0.5.0

Group seeds 15,000,000,000 to 15,000,999,999 ran on the final rules, and 15,000,369,537 failed. Before [one further fix](bugs/replica_after_lost_range_has_no_state.md), the million from 14,000,000,000 had
that bug's seed and 14,000,547,450, and an earlier 200,000 had 13,000,069,847 and 13,000,104,734.

Those four, and 9,100,883,095 of 0.4.0, have one cause, [since fixed](bugs/five_replicas_stall_during_voter_replacement.md). A leader of five demotes a blocked voter just as two others die, and before it suspects them. Its log then names four voters, of which two run,
so the group waits for `force-recovery --majority-lost`. The simulated operator has already chosen the plain override.

Group seeds 16,000,000,000 to 16,000,999,999 ran after the record had gained the [irrevocable position](bugs/second_disk_loss_discards_unconfirmed_entries.md) and the [peers' clocks](bugs/reverted_machine_loses_orders.md),
and the [buffers of sent entries](bugs/restarted_leader_waits_for_dead_standby.md) could grow. None failed.

Group seeds 31,000,000,000 to 31,000,999,999 ran after [nonvoters](bugs/crash_beside_zone_failure_during_growth_waits.md) had gained ids, with the operator who chooses a majority's snapshot in every seed. One was [too slow](failing-seeds.md), and none broke a safety rule.

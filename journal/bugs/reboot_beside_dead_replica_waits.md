# A clean stop and a reboot beside a dead replica need an operator

Status: open, and no fix exists within the fault model

- **Found by** the independent test of the admitted area. 0.3.0 resumed by itself, with [a token on the disk](restart_beside_dead_replica_waits.md).
- **Symptom.** One of three replicas is dead. A second stops cleanly, its machine reboots, and the partition waits until an operator runs `resume-without`.
- **Cause.** The [record](../restart-without-everyone.md) that proves a disk current is in the machine's memory.
- **Failed attempts,** on paper.
  - Saving the record on the disk: the dead replica still holds its id, and later vouches for an old copy.
  - Restoring the one-use token, which the running replica holds: `resume-without`, which 0.3.0 lacked, can skip that holder, and the token then stays valid. The runs below show the loss.
- **No fix keeps all three promises.** A leads, C is unreachable from A, and B stops cleanly; its disk is copied. In the first run C is dead, and B reboots and meets A, so they must trade. In the second C was only cut off from A. B reboots, reaches only C, and the operator correctly runs `resume-without A`. B and C acknowledge an order. C dies, B reboots with the copy, and meets A. A and B have the same disks, memory and messages in both runs, and the second has only one old disk, so it must wait.
  - So a token needs `resume-without` to refuse its holder, or to take the operator's word that the holder's process has ended. The first turns a lossless command into a forced recovery, and the second adds a way to lose orders. Either would spare one command to an operator who has already stopped the partition for that reboot. Neither was built.
  - A second reading found no way around these runs. A token in a file outside the data directory returns with a copy of the machine's disk. `fence-terms.json` records the command, but only with the operator. A's time without a peer can be equal in both runs. Refusing the holder would reopen [a fixed bug](resume_without_refuses_cut_off_node.md).
- **Test.** `known_issue_reboot_beside_dead_replica_waits` is an expected failure.

## An earlier reading

Verdict: holds in part.

- The two runs are equal for A and B if `resume-without` may succeed at once, and a token may be used at any later time. So no fix exists for a reboot of unbounded length, and the fault model allows this wait.
- A token that expires escapes them. A honors it for a fixed time on its own clock, and `resume-without A` waits that long if B has one. The second run then reaches A only with an expired token. That fixes a quick reboot, but delays the command, and makes safety depend on the rate of A's clock.
- The operator's word that A's process has ended is a fix too, of the same kind as `--old-machines-are-erased`.

## The two escapes

- **A token that expires does not separate the runs.** The fault model allows a node to be paused for any time. In the second run, suspend A's machine from B's stop until B's return with the copy. Its monotonic clock stands still, and nothing obliges its wall clock to be right
  before it meets B. A then sees the short reboot of the first run, however long `resume-without` has waited, and acknowledged orders are lost with one old disk.
- **The operator's word removes the second run from the model, and with it a promise.** `resume-without` could no longer name a node that is only cut off, which is [a fixed bug](resume_without_refuses_cut_off_node.md), and a wrong word would lose orders.

So any rule that trades in the first run loses orders in the second, unless the command may be refused. The wait loses nothing, and one command ends it.

## Second reading

Verdict: holds.

- Both escapes of the earlier reading are closed. A paused virtual machine need not count the pause on any clock, and no promise against a loss may depend on one.
- The second run has one old disk, one stopped node and a correct `resume-without`, all of which the fault model allows. The proof needs that command to accept a node that is only cut off.

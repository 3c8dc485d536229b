# Recovery from empty and old disks

## Problem

Raft assumes that a voter never forgets. A node can return with an empty or an old disk and cannot
tell, so every start runs the Recovery rule in `docs/internals/replication.md`. Some omissions from that rule
lose data in only one of tens of thousands of random runs, so it needs a fast simulation.

## Decisions

- **Detectable loss must survive a restart.** A wiped node that has written a hard state looks
  intact at its next start. Until its log reaches a floor it therefore writes `u64::MAX` as its vote.
  That needs no new record type, because every start spends the stored vote anyway. Probe answers
  carry the flag, and a round in which a majority has it does not complete.
- **An incomplete round keeps its nonce** and repeats only the missing probes. A fresh nonce at every
  timeout could never complete over a slow link, and any answer given after this start is valid.
- **The floor is dropped when Recovery ends.** The log then holds a committed entry of a term no
  lower than the floor's, so Raft's own check of a candidate's log implies the floor.
- **A reboot under `written` counts as data loss.** The log's directory holds a marker with the boot
  id from a start until a clean stop. Treating every unclean stop as a loss would make a group wait
  after two process kills, which lose nothing; a field in the manifest would need a new format and
  a rewrite of the manifest at each stop. The crash fuzzer became stricter as a result: an open that
  reports no loss must have every completed append, synced or not.
- **The override needs the answers that can come.** It first completed whatever round was open. A
  waiting replica repeats its round every election timeout, so an override in that instant would
  have taken an empty floor. It now requires a majority and the answer of every reachable voter.
- **A failed read for a catch-up stops the source**, as a failed replay does. Before, the source
  kept a damaged archive until someone restarted it. The cost: if the replica that is catching up
  is still in Recovery, the group has no quorum until it finishes.

## Simulation

Six threads run about 4,400 seeds a second on a shared 32-vCPU virtual machine.

| Version | Seeds | Events | Faults | Lost disks | Leaderships | Violations |
|---|---|---|---|---|---|---|
| Flush after every input | 2,000,000 | 5.5 billion | 87 million | 9.8 million | 12.4 million | 0 |
| With delayed flushes, damaged disks and proposals at each fault | 2,000,000 | 5.6 billion | 85 million | 9.9 million | 11.0 million | 0 |

The only defect that the simulation found was the catch-up livelock in `replica-state-machine.md`.

## Planted bugs

The first detecting seed of the second version, in seeds 0 to 49,999:

| Bug | Seed | Violation |
|---|---|---|
| `AcknowledgeOnOneCopy` | 0 | lost entry |
| `SkipRecovery` | 1 | lost entry |
| `SkipCopy`, `RefuseCopyWhileRecovering` | 1 | no progress |
| `KeepFollowerProgress` | 3 | panic |
| `ClampHeartbeatCommit` | 12 | no progress |
| `IgnoreFloor` | 16 | lost entry |
| `CampaignBelowFloor` | 26 | lost entry |
| `AcceptPartialProbeRound` | 33 | two leaders in a term; a lost entry at 35 |
| `AcknowledgeBeforeSync` | 193 | lost entry |
| `KeepVoteUnspent` | 310 | no progress; two leaders in a term at 5,341 |
| `SkipTermAdoption` | 566 | two leaders in a term |
| `KeepFirstFloor` | 890 | no progress |
| `SkipPrecedingEntryCheck` | 20,226 | changed entry |
| `CommitCopiedEntries` | 20,285 | lost entry |

**Wrong guess:** that random faults would expose every clause. The other 17 bugs passed those 50,000
seeds. Each has a scripted check in `consensus/tests.rs` that fails when the bug is planted, which
shows that the rule is enforced but not that the simulation would notice its absence.

| Bugs | Why the seeds miss them |
|---|---|
| `HandleRaftWhileProbing`, `CountUnsyncedLog`, `EndRecoveryAtFloor` | Rare. An earlier version of the simulation detected them at seeds 37,115 (changed entry), 37,789 (lost entry) and 21,668 (no progress) |
| `KeepQueuedMessages`, `IgnoreProbeNonce`, `AcceptCandidateBelowFloor` | By reasoning they are redundant here: links are FIFO and end with an incarnation, and a log at the floor already refuses shorter ones |
| `IgnoreMajorityDataLoss`, `CopyFromHolderOnly` | The simulation never lets a majority lose data, and requires progress only once every node is back |
| `VoteBelowFloor`, `ReleaseVotesBelowFloor`, `AcceptStaleChunk`, `CopyFromOutdatedLog`, `OverwriteCommittedEntry`, `SkipCopyTerm`, `SkipCopyFence`, `RewriteMatchingEntries`, `SkipArchiveTerm` | Not established: either other clauses cover for each, or the fault mix does not reach the case |

After the changes for lost unsynced data and the operator's override, seeds 0 to 1,999,999 passed again, in two
overlapping runs.

# Changing the voters of a group

## Problem

Recovery is safe because a starting replica hears from every other voter. With changing voters, a
replica with an old or empty disk does not know who they are, a new replica must start while the
voter that it replaces is down, and replaced nodes return believing that they still vote.

## Where the configuration is stored

Every entry carries it, as two bit sets and an index: 3 bytes in a small cluster, at most 12 with 64
nodes. The configuration is then a function of the last entry, which truncation, catch-up from a
snapshot, retention and damage all leave in place.

The usual design has special entries plus a copy in the hard state and in each snapshot. It was
rejected because the archive and the write-ahead log are synced separately, so a crash during a
catch-up would pair a new log with an old configuration. Joint consensus was rejected because single
steps reuse Raft's ordinary quorum, and would have needed the nonvoting steps below as well.

## Safety argument

A step changes at most one voter, and follows the commit of the previous step and of an entry of the
leader's term. That is enough for replicas that never forget. For those that do:

1. **The members of a configuration include the voters of its predecessor and of every successor.**
   A node is a nonvoting member for one committed step before it votes, and for one after.
2. **A round finds the current configuration.** Let C belong to the most up-to-date log among the
   answers. If a successor of C had committed, a quorum of it would hold that entry. By 1 they are
   members of C and have answered, and not all of them have lost data. So there is none.
3. **The answers bound every forgotten promise.** A leader or candidate that can still succeed is a
   voter of C, of its predecessor or of an uncommitted successor, so it has answered.
4. **A nonmember needs only a majority of voters that have reached their floors.** That majority
   intersects every quorum of a successor, which gives 2. The replica's last demotion has therefore
   committed and no promotion exists yet, so nothing that it promised can still be counted.
5. **Old configurations stay dead** only while one of their members remembers the successor. A removed
   replica therefore keeps its last entry, and its silence is never taken for an empty answer.

Counterexamples that shaped these rules, found by reasoning:

| Without | What happens |
|---|---|
| The joining step | Leader R sends the promotion of X only to X, votes for X and is wiped. A and B know nothing of X or that term, so R votes for A in it, and B's vote elects X as well |
| The leaving step | The same, with a voter X whose uncommitted removal only the best answer holds |
| Committed entries only for nonvoters | X alone receives its demotion and the leader dies. X refuses the others' shorter logs and cannot campaign |
| The tombstone | A is replaced while down, B is removed and joins again empty, and R is rolled back. The three form the founding group again, after one loss of data |
| A founding configuration on disk | An empty replica takes its target for the voters. Seed 131 then had two leaders in a term |

## Joint configurations

Single steps [did not survive a zone's failure](bugs/zone_failure_during_replica_move.md), so a replacement of O by N beside the voters K now takes
K + O with the nonvoter N, then the joint J, then K + N with the nonvoter O. A quorum of J is a majority of both K + O and K + N. J is symmetric, so it may also
return to K + O with the nonvoter N. The rule for a step is unchanged.

- **Raft.** Each quorum of J contains a quorum of its predecessor and of either successor, so consecutive quorums intersect. The two
  successors can have disjoint quorums, as two demotions from four voters can. A leader first commits an entry of its term with a quorum of J, after
  which a successor from an earlier term can neither commit nor elect.
- **1** holds: K, O and N are members of all three steps. **2** and **3** use only 1 and the intersection of consecutive quorums.
- **4** takes a quorum of J for the majority. It intersects every quorum of both successors.
- **Loss of data.** J does not record its direction, and a successor may have committed unseen. So a round waits for an operator if
  the voters that have lost data include a majority of K + O *or* of K + N. O and N alone do not.
- The `raft` crate reaches J through intermediate configurations, and would commit with each. The adapter evaluates only the last.

## Between three and five voters

Single steps pass through four voters, which [a zone's loss stops](bugs/replica_change_stops_at_zone_failure.md). No sequence of the earlier configurations avoids that: five voters have a quorum
with only one of the first three. From cluster version 5, the voters K and two more, P, take the steps K, K with one nonvoter, K with the nonvoters P, the joint J, and K + P, in either direction.
A quorum of J is a majority of both K and K + P. J is stored as five voters of which P are paired; a replacement always has an even number.

- **Raft.** Each quorum of J is a quorum of both neighbors, and a leader commits an entry of its term with one before it leaves J. That is the argument above.
- **1** holds, because all five are members of J and of both neighbors. **2** to **4** use only that and the intersection. A lineage's holders are a quorum of one configuration, and the argument for them needs no more.
- **Loss of data.** A round in J waits for an operator if the losses include a majority of K or of K + P. A shrinking group therefore tolerates two lost disks only until its leader appends J.
- **Nonvoters join and leave one at a time.** A restarted leader regains its sent entries only if its log has at most four members, since no uncommitted entry can then stem from a configuration of three.
- **Zones.** K has one voter in each zone, and K + P at most two, so every step survives any zone.
- **J never waits.** Both neighbors tolerate every failure that J does. A leader that finds no reason to shrink, or is in P, goes to K + P.

**Wrong guess:** that two failed voters can always leave at once. In group seed 17,000,046,517 two of the remaining three had lost their disks, and J then needed an operator. All three must be available.

## What the simulation found

No seed lost an entry or elected two leaders once the first defect below was fixed.

| Defect | Frequency | Fix |
|---|---|---|
| Raft sends a leader's first entry before the log has given it a configuration, so an empty replica stored none | 1 seed in 14 | The sender adds it |
| Five voters lose two disks while shrinking to four, and wait for an operator | 1 in 50,000 | Two losses of four stop a group only while the fourth voter's promotion is uncommitted |
| Two backfilling replicas ask each other forever for a snapshot that both lack | 1 in 150,000 | They prefer a complete source |
| A backfill cannot adopt an expiry beyond the end of its own archive | 1 in 300,000 | It archives first |
| Of several equal logs, a copy always chooses the one whose archive has a gap | 1 in 300,000 | It prefers the readiest holder |

**Wrong guess:** that a nonvoting member in the configuration is enough to tell shrinking from growing.
The stall returned one step later, at the same rate. Answers now say whether a promotion is committed.

Two early failures were faults of the model. A new voter copies the whole history, which took longer
than the progress timeout, so the timeout now repeats while the remainder shrinks. Some seeds drew a
window that copied barely faster than the load; seeds with spare nodes now copy at twice its rate.

Seeds 0 to 999,999 then ran 5.1 billion events, 48 million faults, 5.1 million losses of data and 2.9
million changes of voters. None broke a safety promise. Two made no progress:

- **973,658**, since fixed. A tombstone had discarded the snapshot at which its history starts, and no
  peer had that snapshot. It now keeps it; 20,000 seeds were run after that change.
- **554,025**, since fixed. Replacements had left a range of entries in no archive. A learner's log ended in that range with
  uncommitted entries, and it waited forever for an archive to confirm them before it would skip to a snapshot. The same wait could
  stop a group of three after one failure, if one standby lagged and the other was backfilling. A replica now gives such entries up once
  no reachable peer has a complete history. With the fix enabled only after that seed's last fault, the seed passes.

**Wrong guess:** that such entries could be the last copy only after several disk losses. Seed 557,480 then lost nine entries of history
after one: a standby had skipped them, and the other had acknowledged them without learning of their commit. A source now answers with the
position of the entry after its gap. Every entry of that term in the requester's log is committed, with all before it, and is archived.

Seeds 0 to 1,999,999 then ran 10.1 billion events, 95 million faults, 10.3 million losses of data and 5.6 million changes of voters.
None broke a safety promise. Seeds 1,002,153 and 1,508,555 made no progress: a replica lacked the snapshot at which its history starts,
and kept asking the one peer that had only the entry. It now asks every peer.

## Planted bugs

Each of the 18 has a test. Within 6,000 seeds, random faults exposed 8: `OverlapChanges` (lost entry),
`TrustTargetVoters` (two leaders), `KeepConfigurationAfterCatchUp` (changed entry), `CampaignAsNonvoter`
(panic), and `SkipJoiningStep`, `PromoteLaggingLearner`, `ProbeOwnConfiguration` and `KeepFirstAnswers`
(no progress). The other 10 are caught only by scripts, which show that the rule is enforced but not
that the seeds would notice its absence.

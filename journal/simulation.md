# Whole-cluster simulation

## Problem

Failover bugs need several faults within a few milliseconds of each other. Real processes reach such
states rarely and cannot repeat them. The simulator must run the unmodified node code, replay
exactly, and be cheap enough for 100,000 seeds.

## Decisions

- **Drive the runtime's ports.** The simulator replaces the I/O driver and nothing else, so framing,
  handshakes, the journal's format and the client library are all under test.
- **Charge CPU time per clock reading.** A turn does no I/O, so its clock can run ahead and its output
  can leave at the end. That gives overload and pauses in the middle of a turn without threads.
- **A random subset of fault kinds per seed**, so that a few kinds interact often.
- **Check failover time only after the cluster is healthy again.** Under overlapping faults no bound
  is promised.

26,000 seeds took 99.5 s on 8 threads of a busy machine: 29 ms of CPU and about 420 journaled
requests per seed.

## Bugs found

Seeds refer to the commit at which each bug was found.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 14 | Log timestamps decreased | Entries carried the leader's wall clock as it was | The ledger uses the highest timestamp so far. The cost: after a forward step is undone, log time stands still until the clock reaches it. |
| 901, and 10 more of about 5,000 | No order accepted for over 1 s after a zone or gateway went silent | The client's next gateway was silent too, and its login timeout (400 ms and up) and backoff used up the second | Six quick attempts after a lost connection. A client that meets more than six silent gateways in a row can still exceed 1 s. |
| Script for the gateway epoch, seed 1 | A cancel overtook its order | After a fence the gateway resent both. The order's void copy left the mailbox first and released the cancel. | The queue's keys include the gateway epoch |
| 9638 | One session was refused for ever on a healthy partition | The leader stopped serving and resumed in the same term. In between, an earlier fence opened a stream, and the attach sent on it was dropped with no later `Closed`. | Only a fence proposed while serving opens a stream |
| 3125, 12351, 15710, 26085 and 44064 of 52,000, once deadlines and limits varied | A cancel overtook its order or replace | Traced in 3125: the cancel was journaled, the order was not, and the gateway resent the order after the fence. A script shows the same for a replace whose cancel succeeds through the previous id, which a fix for rejected cancels alone misses. | No order or replace is resent after a later cancel was journaled |
| Script for silent gateways, once `order_deadline` varied | No order accepted for over 1 s | The client waited four order deadlines on top of its response timeout | Two, after which a gateway sends `Pending` |
| 13349, 13354, 14486, 25829 and 27037 | A FIX member got a report before an earlier one | A `ResendRequest` spanned over 1,024 reports, so the gateway gap-filled them and sent them again under new numbers. Refusals kept their numbers, which split the gap fill. After each refusal, the report that the member had queued was next in sequence, for any engine. The missing report was late, not lost, but a member that deduplicates by the highest report number drops it. | One gap fill covers everything sent, and refusals are repeated under new numbers too. The client had a defect of its own, listed below. |
| 35612 | A FIX cancel missed its live order | A replace arrived only as a resend, outside any known gap, so its age was unknown. The FIX layer refused it without telling the gateway's table of failed replaces, and the cancel named its new id. | The FIX layer records these refusals in the table |
| 513126 | The gateway rejected a valid FIX gap fill, which stopped the member | A gap fill from 1918 to 1919 was queued, and a later resend filled 1839 to 1956. The queued one was then compared with the expected number, 1956. | A gap fill is validated against its own `MsgSeqNum` and never lowers the expected number |

## Mistakes in the simulator

- Seeds 70, 289, 543 and 741 failed on corrupted archive files. The simulator assumed that a node
  finds damage when it starts, but it reads old files only on demand, and then stops and repairs them.
  Damage now stays latent during the faults and is scrubbed afterwards. The node has no scrubber of
  its own, so latent damage stays until something reads it.
- Seed 17127 never caught up. Its plan had 427-byte chunks and jobs of up to 9 ms, which made catch-up
  about as slow as the live traffic. The chunk size now has a floor that depends on the job latency.
- Seed 31949 exited with a full disk after that fault had ended: a backup had copied the disk's limit.
- Seed 69816 missed the failover time because two nodes were down. A write had failed during an
  earlier fault, and a slow disk delivered the error after the cluster had been judged healthy. A
  node with a failed disk operation now counts as healthy only after it has exited and restarted.
- Single sessions and subscribers were never crashed, because the supervision tree only counts them.
  A test now requires every kind of fault and of process crash to take effect in the first 400 seeds.
- The FIX client shares its session layer with the venue, which processes queued messages that a gap
  fill covers so that every order gets a response. In a member that reorders reports, as in seed 14486,
  so the client now drops them. With only that change the regression script still got report 20 after
  report 1, which shows that the gateway was wrong too.
- Seed 311843 ended with a damaged archive file. The simulator stopped tracking the damage when its
  replica moved away and left a tombstone. Healing brought the replica back 0.8 s before the end, and
  the first scrub starts after 2 s. The simulator now waits for that repair too.
- A first script for seed 9638 passed with the fix reverted: its faults also isolated the gateway,
  which logged the stuck session out. Revert the fix to check a regression script.

## Planted bugs

Random seeds caught seven of ten planted bugs within the first 30 seeds. Three were not caught in a
minute of seeds each and have scripts instead: an acknowledgement before the sync, a skipped Recovery
and an ignored gateway epoch. Writing the last script exposed the cancel bug above, which 30,000
random seeds had missed: with a 5 ms deadline, orders rarely stay queued across a fence.

## Long runs

Whole-cluster seeds with varied deadlines and limits, on 7 shared cores:

| Code | Seeds | Requests checked | Time | Failed |
|---|---|---|---|---|
| `6e90403` | 0 to 99,999 | 38.4 million | 350 s | 69816, a mistake in the simulator |
| `6e90403` with that mistake corrected | 0 to 119,999 | 46.0 million | 304 s | none |
| `7730352` | 120,000 to 219,999 | 38.1 million | 226 s | none |

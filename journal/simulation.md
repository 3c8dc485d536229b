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

## Mistakes in the simulator

- Seeds 70, 289, 543 and 741 failed on corrupted archive files. The simulator assumed that a node
  finds damage when it starts, but it reads old files only on demand, and then stops and repairs them.
  Damage now stays latent during the faults and is scrubbed afterwards. The node has no scrubber of
  its own, so latent damage stays until something reads it.
- Seed 17127 never caught up. Its plan had 427-byte chunks and jobs of up to 9 ms, which made catch-up
  about as slow as the live traffic. The chunk size now has a floor that depends on the job latency.
- Seed 31949 exited with a full disk after that fault had ended: a backup had copied the disk's limit.

## Planted bugs

Random seeds caught seven of ten planted bugs within the first 30 seeds. Three were not caught in a
minute of seeds each and have scripts instead: an acknowledgement before the sync, a skipped Recovery
and an ignored gateway epoch. Writing the last script exposed the cancel bug above, which 30,000
random seeds had missed: with a 5 ms deadline, orders rarely stay queued across a fence.

# Independent fault check

Language models that wrote none of the product ran this check. No person has reviewed it.

## Problem

`lotus bench` and `lotus sim` share one client library and one checker, so a misreading in either could
hide a fault from both. [The guarantees](../docs/concepts/guarantees.md) needed a check that shares no code with them.

## The check in the repository

The Python check below reached 5,500 requests/s, covered neither FIX nor ITCH, and was lost because it was kept outside
the repository. [`scripts/fault-check`](../docs/internals/fault-check.md) replaces it. A model that read the requirements and the manual,
but none of the venue's source, wrote it. It must check 216 million requests, which is 30 minutes at the required rate.

| Option | Cost for 30 minutes | Verdict |
|---|---|---|
| Record in memory, as `lotus bench` does | 44 GB, by that command's manual | rejected |
| Record frames on disk, and check afterwards | an estimated 100 GB, on the disk whose sync latency decides the deadline | rejected |
| Check during the load, one thread per partition | 190 MB and three cores for clients and checkers together, measured 28 s into a run | chosen |

The price is that a failed run leaves only the first violations, the journals and the logs, and that a digest says which
stream or which 4,096 sequence numbers differ, but not which message.

- The feed gives the order of events, and the acknowledgement with the same sequence names the request. The book applies the
  request as it was sent, not as it was echoed. The journal is read only afterwards, so it cannot make a wrong answer look right.
- A rejection has no sequence. The workload avoids every rejection but `UnknownOrder`, which depends only on the session's own
  earlier reports. That is why prices stay within 2%, and why auctions, halts and kill switches, which the Python check had, are absent.
- The tests plant changes in a real recording instead of a written one, so they cannot share a misreading with the checker.

Three failures of its first runs against `c7d5adb` were its own. It took feed references for unique in a channel, but they are
unique only in an instrument. It did not record replaces, so it objected to cancels that followed a failed one. And its subscriber
that stays at a stale node stayed forever at a replica that had been moved away.

These runs used release builds and 6 nodes, on 32 cores that compilers shared at load averages of 15 to 60. That is the
probable cause of the refusals. None found a fault in the venue.

| Seed | Commit | Rate | `order_deadline` | Requests | Refused | Faults | Longest gap with a quorum | Checks after the load |
|---|---|---|---|---|---|---|---|---|
| 3 | `c7d5adb` | 120,000 | 5 ms | 3,233,932 | 45% | 7 | 765 ms | 7.9 s |
| 6 | `932138c` | 120,000 | 5 ms | 2,868,628 | 43% | 6 | 137 ms | 5.9 s |
| 7 | `932138c` | 12,000 | 30 ms | 1,444,708 | 0.8% | 18, of every kind | 125 ms | 8.5 s |

## Method of the Python check

A Python client, book and checker followed the documents alone. The first version
covered plain orders: 4.3 million requests and 817 faults. The second added the rule book: 1.1 million and 297. This describes
the third, which reuses the second's codec and rules. It records frames in several processes and checks each partition in its own.

24 busy and 48 rarely active sessions send about 5,500 requests/s, with bursts, to 106 instruments in 16 partitions. Two
partitions hold only rarely used instruments. Some sessions never leave a silent gateway. The others move, log out or disconnect,
return with or without their saved state, send on superseded connections, or stay away beyond the grace period. An operator
halts instruments, runs auctions, ends days and stops firms meanwhile.

| | One host | Separate machines |
|---|---|---|
| Cluster | 6 nodes and the clients on 8 shared cores; `order_deadline = "25ms"` | 9 nodes with 3 vCPUs each; TLS and the timeouts of [deployment.md](../docs/operators/deployment.md) |
| Faults | every kind of `lotus fault`, alone and overlapping; a corrupted log; a disk that is several faults old; wiping each zone in turn; healing and then a second failure; join and removal | power loss on a node, a zone or all, also during a cut or a catch-up; kills, pauses, partitions, loss and delay; slow, empty and old disks; a destroyed and replaced machine |
| Longest allowed gap under one fault | 1 s | 1.5 s, because `failure_timeout` is 0.5 s |

Both add instrument crashes, drains and rolling restarts. A fault that loses data waits only for `GET /ready` on every node. On one
host, half of the faults that lose nothing start without any wait.

| Promise | Check |
|---|---|
| P1 | At the end every replica, rebuilt ones included, repeats the whole feed and each drop copy as they were received live. On one host, the journals agree and hold exactly the reported trades and number of requests |
| P2, F2 | The checker's book reproduces every report, feed message and snapshot, and explains each rejection |
| P3, F3 | Under one fault or none, each busy partition acknowledges an order within every allowed gap |
| P4 | No order is sequenced after its refusal, its own cancel, its expiry or, on one host, its deadline. The tolerance is 1 ms, and 111 ms between machines |
| Sessions | Each request has one outcome, and none takes effect after it was voided. Replays are gap-free and identical. A responsive connection gets each outcome, report and `ReplayComplete` within 30 s of its last replayed report |
| Protection | Every cancel by the venue has a cause. Mass cancels, kill switches, disconnects and the end of day miss no order |
| Operations | Every operator command succeeds, and no node panics |

The checker detected each of 36 changes planted in a recording. It also failed a run in which all nodes got old disks.

Not covered: latency, the required load, F1, the 5 ms deadline, full disks, retention, wrong clocks, risk limits, throttles,
FIX, ITCH and commands that panic.

## Runs

| Seed | Where | Commit | Minutes | Requests | Logins | Longest gap under one fault | Result |
|---|---|---|---|---|---|---|---|
| 102 | one host | `b0d97e5` | 12 | 3,845,246 | 12,715 | 0.40 s | passed |
| 201 | machines | `b0d97e5` | 10 | 3,361,493 | 5,220 | 0.60 s | passed |
| 202 | machines | `e6e8872` | 13 | 4,306,173 | 10,663 | 0.60 s | passed |
| 103 | one host | `e6e8872` | 25 | 7,701,284 | 24,100 | 2.1 s | [failed](#failed-runs) |
| 203 | machines | `89d38ee` with the fix `1ab4f9c` | 10 | 3,204,519 | 8,922 | 0.78 s | passed |
| 103 | one host | the same | 21, for 346 faults against 335 before | 6,680,126 | 22,559 | 0.56 s | passed |
| 301 | one host | `a7f5a21` | 30 | 9,763,404 | 33,014 | 0.55 s | passed |
| 401 | machines | `a7f5a21` | 30 | 9,536,280 | 29,545 | 0.83 s | passed |

Seeds 301 and 401 followed the last product change. Each ran once, started by a model that wrote neither the product nor the checker.
Seed 301 had 474 faults, of which 20 killed all nodes. Seed 401 had 143, including 17 power losses on all nodes and 2 destroyed machines.
Both counts include drains and rolling restarts. Counting the intervals with several faults, where no limit applies, the longest gaps
were 1.9 s and 6.2 s; seed 401 once separated all three zones for 6 s. The longest waits from connecting to `ReplayComplete` were 35 s and 24 s.

A replay of reports that have left memory runs the journal again, one job at a time on each node, and the session's new
acknowledgements wait for it. In seed 102 a rarely active session with saved state waited up to 5.9 s, and in seed 203 up to 2.4 s.

## Product faults

Each has a regression test.

| Fault | Cause |
|---|---|
| An order rested after its cancel | Its refusal was lost with the stream, and the gateway sent it again after the fence. Now any journaled cancel ends that. Covering only rejected cancels was a wrong guess |
| A superseded connection stayed logged in | Its `Superseded` was lost. A request that seems lost now makes it attach again |
| A trade outside the volatility band | Before an instrument's first trade, the anchor was the best price even if self-trade prevention canceled that order. The reference book had the same error |
| `lotus admin end-day` failed during a failover | It read the day number once, ignoring `--timeout` |
| `lotus fault --clear` failed after a restart | The node did not listen yet |
| `lotus join` failed, and healing waited, until 12 s after a restart of all nodes | The control leader read its log in jobs of 64 KiB, in the queue of the members' replays |

## Mistakes in the checker

- On loopback a frame can stay in the client's send buffer for milliseconds. The deadline now starts when it leaves
  (`SIOCOUTQNSD`); the expiry check is unchanged. A second model accepted this.
- It took a `ChannelHeartbeat` for the end of a replay, and rounded average prices down. The protocol page now states both.
- It applied the price band in auctions, rested an order before its volatility halt, and did not expect
  `DuplicateRequestId` when a superseded connection had a higher id journaled first.
- It took connections that had timed out for final ones, and reported lost data. Its one thread had stopped sending heartbeats while
  it polled the cluster. Clients now have their own processes.
- It expected `highest_request_id` to cover a later connection's requests, whose reports a superseded connection can get during
  a slow replay. It now expects exactly the value at the attach, which the protocol page states.

## No second defence against duplicates

A forwarded batch once outlived its link, and its requests were journaled twice.
`journals_a_request_once_when_its_batch_is_flushed_after_the_link_has_closed` fails without that fix.
The ledger cannot simply require increasing request ids, because cancels and other instruments' orders overtake.
Refusing an id equal to the highest is free, but catches only the last request of a batch. A complete defence needs a
set of recent ids for each session, which is a lookup for every request, so there is none.

## Reviews of test changes

| Change | Verdict |
|---|---|
| Auctions and expiries after the last request need not be delivered | Weaker: a benchmark could lose a closing auction unnoticed. Now only output after the end of the load is exempt, and none in the simulator |
| A snapshot may show an empty instrument that is listed later | Weaker: any later listing and any phase passed. Now it must match a listing before the next feed message |
| A node counts as having lost data until its backfill ends | Weaker: it excluded a second loss during a backfill. The group simulation injects that again if a third replica has the history; the cluster simulation does not |
| After a change of voters, gaps pass if every voter has one | Weaker: voters could have filled each other's gaps. Now some entry must be missing from all of them |
| The turn limit's test rose with the limit from 1 to 3 ms | The same slack of 1 ms. It now requires the exact duration |
| Crashes favor deep subtrees; 800 seeds instead of 400 | As strict. No kind of process left the list that must crash |
| Damage and a full disk expect a repair or a wait, not an exit | Stricter: neither excuses an exit, and the product must do the repair |
| A wipe keeps the archive directory; backups omit a full disk's limit | As strict |
| The group scenarios' byte limits became entry counts, when entries grew | As strict. Each is the old limit divided by the old 72 bytes, and the memory bound has the same margin over the retention limit. The old limits would have held fewer entries |
| This check waits for the control group between faults | Weaker. The wait is right before a loss of data, because wiping a majority is outside the promises. Before any other fault it removes overlaps with a control replica's Recovery |
| Floors on the catch-up rate; a new voter's timeout repeats while its backlog shrinks | As strict for safety. A stall still fails, one timeout later |
| This check expects `highest_request_id` as of the attach | Right, and as strict as the protocol page: one value passes. The page gained "when this connection attached" with that change. The old and new values differ only on a superseded connection, whose requests have no effect. In the three affected partitions of the failed seed 103, all 54,875 values equal the highest id of the earlier connections, computed separately. The rule detected all 12 wrong values planted in the 3 logins, including those that the old rule expected |
| The simulator compares 16 bits of an ITCH tracking number instead of 15, after seed 9069429 failed | Right, and stricter. [Market data](../docs/members/market-data.md) promises 16 bits; the checker had kept the width from when one bit was a flag |

## Failed runs

Seed 41 failed at `32df585`. The check waited only for the partitions between wipes, so it wiped all five voters of the control
group within a second, and that group waited for an operator. Its nine durability findings were the checker's own: it took timed-out
connections for final, and the full replays held every report. With a wait for the control group, the same seed passed.

`GET /ready` had the same omission, and one control replica had waited for a timeout; see [readiness](readiness.md).

Seed 103 lost no data and gave no wrong answer, but failed in three ways:

- The `lotus join` above. The check removed the dead node anyway, so a later failure in that zone could not heal, which ended the run.
- The rule for `highest_request_id` above, in 3 logins.
- The busy partitions acknowledged no order for 1.0 to 2.1 s, once, during a zone's backfill. All five nodes logged repeated pauses of 40 to
  170 ms, above the order deadline. Compilers shared their cores, with a load average near 100; that is the probable cause, and is not proven.

## Roles, risk groups, credit and FIX quotes

A credit limit spans the venue, and the checkers are one per partition. The broker's three sessions therefore send all their records to the checker of partition 0, which
merges them by the reports' timestamps. That is sound on one host: credit that a cancel frees reaches another partition only through two commits. Reports with one timestamp
are judged together, because their order across sessions is unknown. With `--clock-tolerance-ms` the sum across partitions is not checked.

- All their orders have the price 1, and only single shares trade. The exposure is then a sum of quantities, and trades do not use up the limit in a run of hours.
- The busy instrument changes twice a second. About a third of the orders are refused for credit, so transfers are in flight at every fault.
- A lost transfer would break no limit. So after the load, the partitions' `granted_value` must add up to the limit.
- The firm's drop copy would give an exact order within a partition, but not the group that a switch was for.

FIX cannot turn off self-trade prevention, and a login with a risk group cannot set quote protection. The FIX market maker therefore shares a product with a native one,
whose orders fill both. That also checks that one trigger withdraws the quotes of two sessions. Writing it found [one bug](bugs/fix_quote_outcome_follows_its_fills.md).
The simulator's FIX members still send no mass quotes, because the Rust library's FIX session has none.

# The final check of 0.4.0

A language model that wrote none of the product before this check ran it. No person has reviewed it. The host had 32 CPUs, which compilers and tests
shared throughout, at a load average of 20 to 190. So it says nothing about latency: most refusals below are missed deadlines on a starved host.

## The promises, and what checks each

| Promise of the brief or the [manual](../docs/concepts/guarantees.md) | On real processes, by the [fault check](../docs/internals/fault-check.md) | Only simulated or tested |
|---|---|---|
| An acknowledged order survives | journal and replays, through kills, power cuts, old and empty disks | the loss of unsynced sectors |
| One sequence, price-time priority, no double fill, identical replay | a naive book, with stops, minimum quantities and auctions | the trading day, price controls, orders for the open, the close or a date |
| Failover within 1 s, with one of three or two of five replicas down | the longest gap between acceptances | |
| A p99 under 5 ms; planned operations miss no deadline | not judged | see the known issues |
| Refusals are explicit and final, no order is sequenced late, only cancels overtake | every request | bounded queues, and fairness in a flood |
| A paused owner does not match; the feed has no gap | pinned subscribers, ITCH, a snapshot | MoldUDP64 |
| One outcome for each request; FIX enters no order twice | native and FIX sessions | |
| Kill switches, roles, risk groups, drop copies, the credit limit | a monitored firm, and a broker with two groups | the operator's switch, the limits of one order |
| A maker's quotes equal the venue's | three native makers and one over FIX | |
| A standby site, restores, retention, upgrades | not in this check | two-site seeds, and tests of real processes |

## What it found

| Find | By | State |
|---|---|---|
| [A replica stores a peer's entries in the wrong order](bugs/archive_pieces_swap_on_shards.md) | the fault check at its default load | fixed |
| [A switchover stops both sites](bugs/cut_off_site_keeps_trading.md), after the fix of that bug | 4% of the two-site seeds | fixed; 241 new ones pass |
| [A FIX mass quote's outcome follows its fills](bugs/fix_quote_outcome_follows_its_fills.md) | writing a maker from the manual | fixed |
| [A late third voter splits the vote](bugs/late_third_voter_splits_vote.md) | a cluster seed | fixed |
| [A failed write is ignored](bugs/failed_pending_write_is_ignored.md) | a cluster seed | fixed |
| [A forced recovery of damaged logs](bugs/forced_recovery_of_damaged_logs.md) | two group seeds | open |
| A catch-up that has abandoned two snapshots appends entries after the first | group seed 9,100,062,168 at `aee550f7` | open. The model panics. By reading, the real archive refuses such an append, and the transfer starts again |
| A sole survivor that crashes during its override restarts without a majority's data, and makes no progress | group seeds 9,100,640,274 and 9,100,656,434 at `aee550f7` | open. No entry is lost. By reading, it waits for a plain forced recovery, which the simulated operator never sends |
| [Four wrong checks](loosened-checks.md#fourth-review) of the simulators | seeds | fixed. A fifth remains: a member whose outcome has expired |

The worst bug was a race between two threads, which no simulation could find. The fault check found it in its first run at the default load.

On twelve contended CPUs, three nodes that were offered 250,000 requests/s accepted almost no order, before and after the last change of admission.
That run failed only the limit of 1 s between acceptances. It was not repeated on an idle host.

## The final runs

All ran on a release build of `aee550f7`, with two threads per node.

| Run | Result |
|---|---|
| Three replicas, seed 20270111, the default 120,000 requests/s, 232 s | passed: 27.2 million requests, 22 faults of all 19 kinds, 37% refused. The longest gap with a quorum was 899 ms |
| Five replicas, seed 20270110, 20,000 requests/s, 30 minutes of overlapping faults | **failed**: 110 gaps between acceptances exceeded 1 s with a quorum, the longest lasting 3.5 s. Every other check passed on 35.4 million requests and 102 faults, with 7.9% refused. A rehearsal of 3 minutes passed on `a842b998`, with 56% refused |
| Cluster seeds from 5,000,000 | 10,000 ran. One failed: 5,003,282, the wrong check of a member whose outcome has expired |
| Group seeds from 9,100,000,000 | A million ran. Four failed: three are listed above, and 9,100,883,095 is not diagnosed |

## Thirty loads on one cluster

`a842b998`, three nodes with one thread each, `steady` with 6,000 sessions at 60,000 requests/s, on four shared CPUs. After each minute of load came a `cut-journal`,
with `retained_days = 1`. Logins and preparation took another 13 to 80 s per load.

| Load | 1 | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|
| Largest node, MB | 495 | 599 | 713 | 769 | 779 | 833 | 833 |
| All data directories, MB | 746 | 1,402 | 1,328 | 1,373 | 1,604 | 1,618 | 1,694 |
| Refused, % | 6.9 | 4.4 | 16.3 | 31.4 | 0.5 | 10.0 | 2.7 |

- **The p99 was not shown to be level.** 12% of 108 million requests were refused, so only three loads have one: 6.7, 7.2 and 11.0 ms. The refusals followed the host's load.
- **Memory had not quite levelled.** The three nodes together grew by 600 MB up to load 10, by 260 MB up to load 20, and by 120 MB up to load 30. The cause was not examined.
- **The disk stayed between 1.1 and 1.8 GB** from load 2 on.
- No request was unanswered, no node logged an error, and the replicas agreed at the end. The whole history could not be checked, because retention had removed it.

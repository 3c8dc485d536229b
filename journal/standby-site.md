# The standby site

## Problem

The only answer to a lost site was the last backup. Losing a site 6 s after one lost 818 of 1,203 trades, and revived a canceled order and a killed firm.
The old site then restarted and filled the same order again.

## Options

| Option | Result |
|---|---|
| The second site's nodes as nonvoters | Recovery awaits every member, so a cut link would block restarts of the primary |
| Ship archive files, and start nodes from them as a restore does | Indexes stay equal, but each replica crosses the link, a takeover needs every node and a rebuild, and the way back copies everything |
| **A running cluster whose leaders propose copies of the primary's entries** | Chosen. Failover, healing, retention, status and TLS work there unchanged, and a switchover is two small entries for each partition |
| A new peer service for the link | Needs a second handshake and membership. The admin API already has TLS, a secret and a way to every shard |
| **The standby pulls, one request in flight for each partition** | Chosen. The primary keeps no queue, so a slow or cut link cannot cost it anything |

## Decisions

- **A copy is the original's bytes plus one trailing command** with its position. A new header would have defeated the look-ahead, which reads only packed items. Every new leader finds its cursor in its ledger.
- **Indexes differ between the sites,** because each has its own elections. Only `Expire`, skip records and forced generations hold indexes. The standby logs its own of the first two, and stops at the third.
- **A switchover is one write,** of the primary's record. There is no intermediate role and no coordinator: the old site seals because its record says "standby", and the new one adopts the higher epoch that names it.
  Partitions activate one by one, since a seal is final. A request names the epoch that it ends, so a late repetition fails.
- **No seal is ever lifted.** That would need the successor's durable refusal, which is unavailable in exactly the case that needs it. Promoting the old site does the same with the operator's word, and loses nothing.
- **The control group got a write lock** for key prefixes. Checking the role in each writer would miss a change that is prepared before the switchover and committed after it.
- **Events and trading days are not copied.** The ledgers have the events' effects, and an activation starts a new plan from the ledgers, as a restore does.
- **A promotion's generation does not raise the fork count.** Otherwise the next restore, which adds one to the term's, would start no generation.
- **Logins carry the site epoch, with a proof** ([why](bugs/cut_off_site_keeps_trading.md)).
- **A promotion's epoch is the wall time,** unless it [supersedes another](bugs/promotion_follows_operator_clock.md), and ledgers keep every promotion ([why](bugs/standby_commands_misstate_losses.md)).
- **A start needs a fact, not a timeout** ([why](bugs/cut_off_site_keeps_trading.md)), and **a revocation waits for its copy** ([why](bugs/promotion_loses_recent_restrictions.md)). No order waits for the standby.
- **The lag needs no synchronized clocks.** It is the age of the last request whose answer was complete and has committed, plus [the age of that answer's evidence](bugs/promotion_overstates_complete_time.md).
- **`rejoin` creates a new site** and keeps the old directory. Truncating logs, snapshots, archives and control records in place would be a second forced recovery.
- **Retention waits for the standby for one more closed day,** and not on a disk that is low on space. At first it did not wait, but with hourly cuts or `retained_days = 0` a short outage then needed a new copy.
  Each request states the standby's committed index, and the replica that answers passes it on in its retention report. Logging it would add entries to the primary, and a bound in hours would need a clock.
- **The primary has the lag metric too,** from the same requests. A standby site that is down cannot raise its own alert.
- **`remove` keeps the record,** without a peer. Deleting it would reset the epoch and the key, so a client could no longer stop a site that an earlier promotion superseded.

## Wrong guesses

- Entries without a source time first had the timestamp 0, as log time never decreases. The firms' event accounts follow each entry's own timestamp, so the sites would have throttled differently. Hence `EntryHeader::Untimed`.
- A batch came either from memory or from the archive, and starts with the cursor's own entry to check its term. When exactly that entry had left memory, every batch was empty. The simulator stalled on 12 of 200 seeds; no real run had.

## Measurements

Both sites shared one 32-core machine, whose host withheld 3 to 19% of the CPU time. Each had three nodes with four threads, the standby's on a memory file system.
A proxy delayed the standby's requests by 35 ms each way. The load was `throughput` at 1 million requests/s for 6 s, in three rounds.

| Case | Refused | p99 of accepted orders (ms) | Steal | Lag: median, maximum (ms) |
|---|---|---|---|---|
| One site | 17%, 2.6%, 12% | 11.1, 8.7, 11.2 | 6%, 3%, 4% | |
| With the standby | 74%, 33%, 24% | 17.9, 11.8, 12.6 | 19%, 12%, 11% | 147, 433; 149, 189; 155, 355 |
| With the link cut | 78%, 5.3%, 2.4% | 19.6, 10.4, 9.3 | 16%, 6%, 5% | |

The refusals follow the steal, also with the link cut, when the primary does nothing for the standby. So these runs do not show the cost to the primary, which needs separate machines,
and the standby got less than the full rate in them. One run with `order_deadline=100ms` journaled 5.7 of 6 million requests across two switchovers, with a lag of at most 297 ms and no violation.
The proxy has no congestion window, so a real link with losses will be slower.

### On separate machines

The question that one machine left: does the standby raise the primary's p99 by over 5% at 1 million requests/s, and does the lag hold over real TCP with a round trip of 70 ms?
That needs three machines for each site and one for the load.

Seven virtual machines (AMD EPYC, eight cores) were joined by user-space tunnels, with TLS and `order_deadline=100ms`. The primary's nodes had five threads, and the standby's three.
Every run started from new data, and the clients' record agreed with the primary's journals.

**The tunnels, not the nodes, set the latency.** The load machine's tunnel process used a whole core, and one site alone had a median of 14 ms at 100,000 requests/s.
With 48 sessions and the whole feed it refused 13% of 1 million requests/s, so the load became `--generators 2 --sessions 6 --feed-partitions 0`, for 10 s.

| Case, in alternation except the last | p99 (ms) | Primary's CPU per request (µs) | Refused | Lag: median, maximum (ms) |
|---|---|---|---|---|
| One site | 101, 106, 165 | 8.59, 8.44, 8.33 | 0, 0, 0.04% | |
| With the standby | 70, 73, 44 | 8.99, 8.54, 8.69 | 0, 0.01%, 0 | 120 to 134; 534, 535, 521 |
| With a link of 100 Mbit/s | 96, 75 | 8.39, 8.42 | 0.05%, 0.02% | grows to 17 s |

- **The cost is not visible in the p99, but these runs cannot bound it at 5%:** runs of one case differ by 60%, and the standby cannot have made the primary faster. The CPU time rose by 1 to 5%, and 3.4% on average.
- The maximum omits one sample of 22 s in the second run. That exceeds the load's duration, and fits a new leader of an idle partition, which knows only the age of its last entry.
- **A standby with four cores for each node missed the lag:** 1.6 to 4.4 s at most, in three runs, apart from one such sample of 14 s. Its nodes logged pauses of up to 370 ms. The accepted orders' p99 was 56, 141 and 48 ms with it, and 168, 97 and 43 ms without.
- **A cut of 60 s** in a load of 85 s: the p99 was 102 ms, 0.14% were refused, and the standby had caught up 36 s after the repair. It gained little until the load ended, about 15 s after the repair.
  Its leaders handed over 123 times meanwhile. A leader that follows counts as ineligible after 200 ms of apply lag, and its successor fetches the batch again.
  Exempting it removed the hand-overs (2 or 3 to 0) when one busy machine caught up 5.6 million requests, but gained no clear time: 11.3, 9.5 and 9.2 s against 10.4, 10.3 and 10.3 s. It would also keep a slow leader, so it was dropped.
- **Switchover and back** under the load took 1.6 and 0.8 s. No second accepted fewer than 135,000 requests. The rate was below 95% for 5 s and 1 s, but also for the 4 s before the first.
- **A promotion** with the primary cut off took 3.6 s, of which 2 s are the wait for that site's answer. Only requests of the last 0.4 to 0.8 s before the cut could be lost.

### Clients' records and both journals

- On those machines, 9.9 million requests agreed with the journals of each site.
- On one machine, with sites from `--host` at six addresses: 259,061 requests across two switchovers and three killed nodes agreed with each site's journals.
  The same venue then had a forced recovery of each site, a promotion and two runs of `rejoin`, which found [one bug](bugs/force_recovery_times_out_on_standby_site.md).

# Power loss and partitions on separate machines

## Problem

SIGKILL keeps the page cache, so no local benchmark shows that an acknowledged request is on disk. The
simulator shows it only for its own model of a disk.

## Method

The procedure is in [deployment.md](../docs/operators/deployment.md). Sixteen virtual machines (4 vCPUs, ext4) ran one
node each, with 64 partitions and the timeouts given there. The idle round trip was 1.4 to 4 ms. Twelve
more machines, which kept their power, offered `steady` together: 120,000 requests/s from 60,000 sessions
on 4,000 instruments, plus 3,200 probes/s. Each of them also read the whole feed. Every run had a new cluster.

A power loss killed the node without closing its connections and discarded the file system's unsynced
writes. Applying it to all 16 machines took 0.5 to 0.9 s. Traffic passed through user-space tunnels on the
machines' own cores, so the latencies describe this network, not the venue: without faults, no request was
refused, and the clients measured a p50 of 25 to 32 ms and a p99 of 56 to 67 ms for accepted orders.

## Results

"Acknowledged" counts accepted and rejected requests. "Journaled" also includes the probes. No request stayed
unanswered in the first four runs.

| Run | Offered | Acknowledged | Refused | Journaled | Longest probe gap | Violations |
|---|---|---|---|---|---|---|
| One machine loses power; restart after 6 s | 4,799,693 | 4,795,448 | 4,245 | 4,921,337 | 0.62 s | 0 |
| All lose power, twice; restart after 4 s | 8,997,626 | 7,495,513 | 1,502,113 | 7,691,380 | 7.2 s | 0 |
| Slow disks; all lose power, and again 2 s after the restart | 8,398,773 | 6,777,635 | 1,621,138 | 6,954,219 | 14.2 s | 0 |
| A zone of 5 nodes is partitioned for 15 s, twice | 10,800,552 | 10,759,207 | 41,345 | 11,043,136 | 0.70 s | 0 (see [Clocks](#clocks)) |
| Planted fault: `durability=written`, all lose power | 4,199,978 | 2,281,013 | 1,812,653 | 2,286,963 | 6.4 s | 605,236 |

- **One machine.** The gap is mostly the `failure_timeout` of 500 ms. A few refusals continued for 10 s,
  which fits idle sessions of the lost gateway learning of it only at their next send or heartbeat.
- **All machines.** The gap includes the 4 s without power. All 60,000 sessions logged in again, and about 4 s
  after each restart over 98% of the offered rate was acknowledged.
- **Slow disks.** An uncapped sync was faster than the network, which could hide an acknowledgement that
  does not wait for it. A cap of 400 operations/s raised the p50 to about 50 ms. The second power loss came
  just as trading resumed.
- **Partition.** The first separated the zone from the other nodes only, the second also from the clients.
  The full rate was back within 3 s of each, with the zone still partitioned.
- **Planted fault.** The check failed in all 64 partitions, so this power loss does discard data. The clients
  also noticed: the venue refused logins that named reports it no longer had. The test of `--record`
  plants another fault, data directories from before the load, and expects "acknowledged but lost".

No defect in the venue was found. The checks took 19 to 43 s on 8 vCPUs for up to 7.7 million requests.

## Wrong guesses

**One client machine is enough.** Its tunnel process saturated one core, and it got about 20,000 of
120,000 requests/s acknowledged. The check therefore takes any number of recordings. Two things followed:
subscribers are identified by their login, and a recorded client no longer claims to have received everything,
since the others may still be trading when it ends.

## Clocks

The partition run first failed with 96 violations, all "sequenced after its expiry", by at most 40 ms.
That rule compares the leader's wall clock with the client's. Measured with a UDP echo, the nodes' clocks were
3 to 107 ms ahead of the clients'. With `--clock-tolerance-ms 110` the same files pass, so this run verifies
expiries only to within 110 ms. The first two runs passed with no tolerance; the slow-disk run used 110 ms.

## Not shown

The emulated power loss keeps completed direct writes and never tears a 4 KiB block. It therefore tests the
ordering of acknowledgements and the buffered files (archives, snapshots, manifest), but not a drive's volatile
cache or torn sectors. Only the crash fuzzer and the simulator cover those.

# The outage after a kill

## Problem

A killed node's sockets are reset by its kernel, so peers should notice at once. Yet the outage was 83 to 93 ms, the
same as after a pause: the 60 ms timeout came first.

## Cause

A child with 500 connections was killed, and its parent saw them close in descending order of descriptor number. A node
opens its peer links first and then accepts 3,750 members, so the links closed last. The kernel also frees the address
space before it closes anything.

## Options

- A shorter timeout. Not tried: the hosts stall a virtual CPU for over 10 ms, and a false election costs more than it saves.
- A small companion process that holds one connection per peer. Not built: it is a second process to supervise.
- **Move peer sockets to the top of the descriptor table.** Two system calls per link.

## Result

`steady` on 16 nodes with `15:kill:owner=S0000`: outages of 11.6, 12.6 and 12.7 ms, and a p99 over the 30 s of 3.6 to
4.2 ms. Huge pages ([heap.md](heap.md)) arrived in between and make the address space quicker to free; the two were not
separated. The order of closing is Linux's behaviour, not a documented promise. If it changes, the timeout still applies.

## Later outages of 15 to 33 ms

On a busy host, a killed node's links closed after 2 to 13 ms with 0.1.0 and after 4 to 11 ms with the later build, eight kills each.
That shows no regression, but the kernel alone can exceed the target of 10 ms. The [leader timeout](eager-failover.md) of 5 ms now
bounds it. The measurement had errors of its own: probes were 2 ms apart, and a session that was changing gateways held its probe
instead of being skipped.

## Under load, the logins cost more than the outage

A leader's kill at 1 million requests/s from 60,000 sessions refused 1.5 to 3.7% of a run of 10 s, although the outage was 10 to 20 ms. The timeline shows why. In the best of six runs on an idle 32-core host,
these thousands missed 5 ms, out of 45 in each 45 ms from the kill on:

```text
20 44 44 39 20 17 15 15 30 19 20 24 15 13 10 8 3 1
```

So the misses last 0.7 s. In another run, two thirds of the refusals were in partitions whose leader had not failed, and 85% were expired deadlines. The elections had ended after 2 to 17 ms.
The dead node's 10,000 sessions log in within half a second, mostly because each has a request by then, and each login attaches to all 24 partitions. The shards were 92% busy before, and a sixth of them is gone.

A paused node in the opening second shows the same. Of 27,000 misses in that second, 5,500 were in the first 90 ms after the pause, and most of the rest followed from 200 ms on, when the clients moved their idle sessions.

A profile of the storm gave the attaches about 1.3 cores on the replicas, and the logins 0.5 on the gateways, outside the kernel.

| Change | Gain by itself |
|---|---|
| A leader looks up a login's record only if a secret or a firm has had a later event than the login knows. That binary search took 0.8 µs for each attach | 389, 362, 403 samples of `find_record` to under 30, which is about 1 s of CPU time in a run with the first logins. After a firm's revocation, other firms' logins take the lookup again |
| The leader prefetches the records of a batch, and every replica the initial positions | They had 0.26 cores; not timed afterwards |

**The goal of no second over 5 ms is missed, and no gain in the refusals is shown.** Three alternated runs refused 398, 216 and 1,028 thousand without these changes, and 300, 814 and 422 thousand with them, by the time that the host withheld.
The seconds before the kill already had a p99 of 4.1 to 5.7 ms at best, so the five survivors have no time for the logins. The opening second with a pause had a p99 of 6.2 and 6.2 ms without them and [the standbys' batches](apply-path.md#standbys-batches-a-second-time), and 5.1 with both,
in the three runs with at most 0.2% of steal time. Those batches were not kept, so the 5.1 ms does not describe the present code. The runs with these changes had them too.

**Not built:** spreading the background attaches over seconds while a gateway is saturated. It would flatten the storm, but delay the fills of resting orders by as long.

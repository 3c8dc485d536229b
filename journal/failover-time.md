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

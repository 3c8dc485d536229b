# The I/O loop: dating input, sleeping and spinning

All figures are from a shared 32-vCPU AMD EPYC virtual machine while other builds and tests ran, at
load averages of 14 to 55. Medians and CPU shares were repeatable; tails were not, and are omitted.

## Dating input

An order that sat in a socket during a pause must be refused, so the loop needs a lower bound on each
byte's arrival. A bound that is too early refuses fresh orders; the aim was 0.5 ms on an idle node,
at under 5% of a core.

| Option | Result |
|---|---|
| The clock after the read | Not built. It makes a 3 s old order new. |
| `SO_TIMESTAMPNS` | Not built. TCP reports the newest segment of a read, which is an upper bound. |
| The previous poll, sleeping at most 450 µs | Sound: 0 of about 67,000 echo requests were dated late. An almost idle echo server used 5.3 to 8.6% of a core. |
| The same under load; when quiet, a 2 ms sleep dated from `/proc/thread-self/schedstat` | 3.0 to 3.8% of a core, median apparent age 423 to 442 µs. 4 of about 70,000 requests were dated late, by at most 0.68 ms. |

The wrong guess was that a timer wakeup costs 10 to 20 µs. Those shares imply about 25 to 40 µs.

The last option was chosen. It accepts the statistics only if the thread was scheduled exactly once,
which excludes SIGSTOP and preemption, and only if the result lies within the sleep. The late dates
are presumably stalls of the virtual CPU, which the guest does not see; the sleep's length bounds them.

With 2 ms, an idle node of a real three-node cluster used 5.1 to 5.3%. With 3 ms it uses 3.6 to 4.5%,
and 6.2% in a cluster of 16, at nearly the same number of wakeups (about 530 against 490 per second).
A longer sleep was not tried: when the statistics are rejected a request is aged by the whole sleep,
which must leave room for a commit within 5 ms.

The long sleep was [later removed](bugs/order_accepted_late.md), because its late dates break the order deadline.

## Spinning

A spinning scheduler answers an echo in 22 to 26 µs against 77 to 86 µs. In
`lotus bench --scenario steady --nodes 3 --scale 0.1 --seconds 3`, alternating, the median
acknowledgement was 0.77, 0.86 and 1.06 ms with `busy_poll`, and 1.17, 1.20 and 1.32 ms without.

Spinning for a fixed time after any event was rejected on paper: peer and session heartbeats alone
would keep an idle node spinning. Only client reads and log writes count, above 2,000 per second.

The first contention detector looked for gaps between consecutive spins. It failed with six nodes on
two cores (`taskset`, `--scale 0.05`, 18,300 requests):

| Detector | Refused without `busy_poll` | Refused with it |
|---|---|---|
| gaps between spins | 92, 590, 131 | 3,699, 1,830, 1,812 |
| run-queue wait from `schedstat` | 335, 267, 1 | 120, 84, 135 |

A gap is seen only while the node spins and is itself the victim, so it had to do harm in order to
notice any. The run-queue wait is visible without spinning, and separates the cases well: 0.1 to 0.6%
of the time with a core per node, and 47 to 54% on the two cores. The threshold is 10%.

## Not measured

The per-iteration budgets follow from about 7 µs per `send`: 48 client writes keep peers waiting for
about a third of a millisecond. They have not been tuned. The descriptor table is grown at start-up
because Linux waits for an RCU grace period each time a threaded process outgrows it.

## Polling in release 0.1.0

`cargo bench -p lotus-driver` measures one echo connection. These are ranges of three runs on a
shared 32-vCPU AMD EPYC virtual machine:

| Pause between requests | `busy_poll` | Median round trip |
|---|---|---|
| 100 µs | off | 77 to 86 µs |
| 100 µs | on | 22 to 25 µs |
| 9.3 ms | either | 183 to 283 µs |

On that machine an idle node's scheduler uses about 4% of a core in a cluster of three, and 6% in a
cluster of 16.

# How much of a leader a flood may take

A [credit](admission-credit.md) has since replaced the adaptive window that this entry describes.

## Problem

A firm's window grew until one response in nine took over 3 ms. A flood therefore kept its leader at a median of 3.1 to 3.5 ms, for
everybody on that node, and any disturbance then expired other firms' orders.

## Options

| Option | Result |
|---|---|
| 1.5 ms for every firm | Others on the flooded instrument: p50 2.1 ms. But a firm at the required 40,000/s would be throttled at ordinary latencies |
| A fixed rate per firm | Not built. It refuses a firm while the leader is idle, and operators already have throttles |
| Stricter once most of a firm's requests are refused | Not built. After one stall a legitimate firm would stay in that state for good |
| **1.75 ms for a firm that offers over 62,500/s through one gateway to one partition** | Chosen |

The offered rate does not depend on the venue's answers, so no firm can be locked in, and an idle leader answers within 1.75 ms, so a fast
firm still gets spare capacity. The flooder is served about 130,000 requests/s instead of 330,000.

A review found that a single slow burst left a window at its minimum, from which only responses raised it, so the firm's next burst was
refused. A window now opens fully after four deadlines without an offer.

## What remains

A flood's first 2 ms cannot be told from a microburst, which must be accepted. Sixteen gateways admit about 7,000 of its requests in that time,
and the first 10 ms have a p99 of 7 to 9 ms, down from 16 to 29. Some orders of other firms expire then.

The 100 ms spikes that were blamed on the window were a load generator waiting for its CPU ([background-threads.md](background-threads.md)).

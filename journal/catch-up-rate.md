# The catch-up rate follows the live rate

## Problem

A catch-up was paced at 64 MiB/s. At 3 million requests/s a node's log grows by 144 MB/s, so a replica that fell behind would never return.

## Options

| Option | Assessment |
|---|---|
| A higher constant | A lightly loaded node would write faster than it needs to, and catch-ups already raise the p99 |
| A multiple of the node's own log rate | A wiped node has no live traffic until it has caught up |
| The leader reports its byte rate | A new field and an estimator, for what the chunks already show |
| **Exempt as many entries as the source's archive has gained** | Chosen. Each chunk names the end of that archive. The lag then shrinks by the paced rate under any load |

At least a tenth of each chunk stays paced, so the credit that builds up during a long snapshot causes no unbounded burst.

## Result

In virtual time, with live traffic at twice the paced rate, a wiped standby never caught up before. It now does within the test's second
(`refills_wiped_standby_while_the_live_traffic_is_twice_the_paced_rate`). Without live traffic nothing changes.

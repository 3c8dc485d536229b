# Backing off after an election that did not help

## Problem

On hosts that withhold CPU time, there were up to 40 elections in 20 s. A leader is [late](eager-failover.md) after one order deadline, and an election
takes about as long again. So a stall of 5 to 10 ms caused an election that ended no sooner than the stall.

A replica that stops leading now logs its longest recent turn with its reductions, which tells a long turn from a withheld CPU. No such logs
have been collected under overload yet, so whether saturation alone makes a leader late is still open.

## Options

| Option | Assessment |
|---|---|
| A limit of two deadlines always | Every failover of a paused leader takes 5 ms longer, also on quiet hosts |
| Double the limit at each needless election, without a bound | Longer stalls are worth an election: the table in [eager-failover.md](eager-failover.md) misses more at every longer limit |
| **Double it once, for 10 s after a stall between one and two limits** | Chosen. One state serves the node's links and its shards, because the cause is usually the host |

## Results

Three real nodes with one thread each, on four CPUs of a busy host, with 8,000 requests/s and 15 pauses of 6 to 9 ms in 5 s. The runs alternated.

| | Leader changes | Missed, % |
|---|---|---|
| Without | 26, 0, 8 | 5.0, 17.3, 14.1 |
| With | 6, 0, 0 | 6.2, 13.7, 16.0 |

Simulated, with 180 stalls of a random node:

| Stalls, ms | Missed without | with | Terms without | with |
|---|---|---|---|---|
| 5 to 9 | 412 | 371 | 4 | 4 |
| 1 to 20 | 531 | 559 | 18 | 15 |
| 10 to 60 | 1,777 | 1,576 | 52 | 51 |

So it removes elections, and changes the misses by no more than the noise. The price is 5 ms more for a real stall within those 10 s: 23.5 ms instead of 18 in one simulation.
The shards' limit has not been measured on real threads.

## Wrong guess

I expected an election at almost every stall of over 5 ms. Links already had a weaker backoff, probably because a stall that a heartbeat spans raises the round trip's estimate, of which the limit includes twice.

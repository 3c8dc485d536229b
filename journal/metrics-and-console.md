# Metrics and the web console

## Problem

Operators need latency by stage, causes of elections, and a live view. One thread runs all trading, at up to
millions of requests a second, so neither recording nor reading may cost it more than a few microseconds at a time.
Only the chosen options were built; the others were rejected on the reasoning given, not on measurements.

## Recording

| Option | Verdict |
|---|---|
| `prometheus-client`'s own histograms | They are shared between threads, so each sample synchronizes. Only the library's encoder is used. |
| HDR histograms | Tens of kilobytes each to copy at a scrape, and far finer than Prometheus can store. |
| Cells with 93 log-linear buckets (chosen) | A division by a constant, a leading-zero count and two additions. A copy is 750 bytes. |

A stage reuses the time that the scheduler has read for its activation, so requests cause no clock read; each busy
iteration has one more. The wait before sequencing needs the arrival time in each queued request, which adds 8 bytes.
The deadline cannot stand in for it, because members can shorten it.

## Reading

- Browsers that call every node would need cross-origin access and the admin secret, and their number would multiply
  the load. One poller per console and shared caches make the load depend on time only, which a test asserts.
- A console served by a node dies with it, which is the moment that the demo exists to show. The console is therefore
  only a client of the admin API, and the same router runs in a node, in the demo and in `lotus console`.
- Depth from a feed subscription would need a member login, and would decode a whole partition's feed to show one
  instrument. The node reads ten levels from the book instead. Its level totals include hidden quantity; displayed
  totals would mean visiting every order of a level, which is unbounded. Trades come from the publisher's ring,
  512 messages per step and each message once.
- The complete supervision tree has one entry per instrument and session. Children are read 50 at a time, by key.

On an idle node with 12 replicas and about 1,000 instruments, one open console and one scrape a second caused 8 steps
a second. The median took about 65 µs, 96% took under 160 µs, one took 3 ms, and together they were 0.08% of the
scheduler's time. That is a development build on an oversubscribed machine, and includes waking the admin thread. It
misses the aim of a few microseconds per step; a release build and the effect on p99 were not measured.

## Authentication

A cookie would be sent to every port of the host, and would need CSRF tokens. A bearer token in the tab's storage
needs neither. It is not the admin secret, because that also fetches every other secret of the cluster.

## Wrong guesses

- The first test of refusal counts cut a gateway off and expected `unavailable`. An isolated gateway ends its
  sessions instead, so that members move; the test now uses a throttle.

# The history checker

## Problem

Every run must be checked request by request, and a run reaches 100 million requests with books
37,000 orders deep. The checker must also be simple enough to trust more than the venue.

## Decisions

**Replay the journal instead of searching for a linearization.** The journal names the order in
which requests took effect, so one pass suffices. The journal is not trusted: a reference book
recomputes all its output, and each session's recording must match it.

**One sorted map per side.** A vector scanned for the best order is the most obvious book, but costs
37,000 steps per request; it was not built. A map whose key is (price, reference) states the
priority rule just as directly, at O(log n).

**Shard by partition, not by session.** 60,000 sessions on 64 partitions would be 3.8 million
buffers. One byte stream per partition can be appended to a file, and the streams of several load
generators can be concatenated.

**Load the recording first and stream the journal.** Each request's outcome is then known when the
journal shows it, and nothing of the journal is retained.

## Measurements

5 million requests of 1,000 sessions on one instrument with about 37,000 orders, on one core of an
AMD EPYC virtual machine that was also running builds. The versions were timed one after the other,
not alternately, and the same reference work took from 2.4 to 5.8 s, so only the order of magnitude
is reliable.

| Version | Load and check, three runs |
|---|---|
| Binary search for each request id; B-trees for sessions and order ids | 50, 58, 63 s |
| Try the index after the previous result first; hash maps | 16, 14, 10 s |

The two changes were not timed separately. The recording takes 92 bytes per request, and the peak
memory was 1.5 GB, about 300 bytes per request of the partition being checked.

## Wrong guess

The first version expected a halt only after a request with `InternalError`. A skipped command that
is not a member request also halts its instrument, with no request in the history.

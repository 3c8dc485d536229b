# The cost of a FIX request

## Problem

Three nodes refused 23% of 1 million FIX requests/s. Under `callgrind`, a FIX request cost its gateway 20,000 instructions, against 1,700 for a native one, and each replica 3,300 more
for its labels. In a `perf` profile, 14% of the schedulers' time was in `memmove`, most of it for the trees of the orders' labels.

## Changes

Instructions for one FIX message in a release build of `cargo bench -p lotus-sim --bench iteration`, with a temporary load of 24 FIX sessions on three nodes: 30,000 messages before and 6,000 after. Each row is the function that its change affects.

| Change | Before | After |
|---|---|---|
| A value is formatted into the message instead of a buffer, and a constant tag is one store | 3,950 | 2,420 |
| The header and the fields of a plain order skip the table of unsupported fields | 1,330 | 300 |
| The check for renumbered copies keeps the two ids instead of their BLAKE3 hashes, of which one was usually that of the empty string | 700 | 60 |
| `SendingTime` is parsed once, and the CompIDs are compared as bytes | 1,270 | 640 |
| The trees hold a pointer to each label instead of its 170 bytes; for each replica | 1,560 | 1,430 |
| Short varints and empty strings are encoded without `memcpy`; for the log, the recording and the stream together | 3,560 | 3,410 |

The gateway's total fell by a fifth. The trees gain mainly in cache misses, which this count omits. The Rust client shares the writer and the parser.

**No gain:** finding delimiters eight bytes at a time gave 1,700 instructions for a message against 1,630, because most values are shorter than a word. It was removed.

On three nodes, one run each of 3 s: 500,000 requests/s had a p99 of 4.8 ms with 0.1% refused, and 1 million/s had 11% refused. An earlier commit on another host had refused 1.3 and 23%; the two were not alternated.

## What remains

At 1 million/s the gateways read their sockets 7 to 13 ms late, and the load generators are 0.5 s behind.
A label is encoded by `serde` five times and decoded five times, at 700 to 900 instructions each. Passing it on as bytes would save about 6,000 instructions of a request's 55,000.

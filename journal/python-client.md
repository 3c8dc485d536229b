# The Python client and the independent SBE check

## Client

The client uses asyncio. A blocking client sends no heartbeats while its caller computes, and with cancel on
disconnect that loses orders; a market maker also needs the feed and its session at once.

Message classes are generated from the schema and committed, and a test fails if they are stale. Parsing the
schema at import would give type checkers and editors nothing to read. The generated file has only annotated
dataclasses; one codec reads the annotations. It refuses any value that does not decode to itself, because
`struct` silently truncates a long symbol, and the price 2^64 − 1 would become a market order.

The saved position and the books advance when the application takes an event, not when it arrives. A position
saved with events still queued would otherwise skip fills after a restart.

## Independent decoder

| Candidate | Result |
|---|---|
| The reference `sbe-tool` | not tried: it needs Java and Maven in every test environment |
| Python `sbe` 0.4.3 | its source treats a `uint8` array as one byte and knows only ASCII, so it cannot read logins or logouts |
| Python `sbedecoder` 0.1.10 | its source has no variable-length data |
| Python `sbe2` 0.1.1 | needs Python 3.12 |
| Rust `sbe_gen` 0.7.3 | compiles the unmodified schema; chosen |

Its codec logs in and trades on a real cluster, and agrees with the Python client on every field of every
template that the Rust codec encodes. It ignores the schema's `id` attribute and writes 0 in the header, which
the test corrects.

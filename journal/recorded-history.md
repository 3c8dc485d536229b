# Output is recorded in indexed chunks

## Problem

Every old report, trade and feed message was [recomputed from the log](history-by-replay.md), so a read cost the partition's whole day, however small its answer. With 48 million requests
in one partition, a quiet session's login took 20 s, a trace 34 s and one firm's trade file 35 s.

The budget for recording was 300 ns of CPU per request on all nodes, and as much disk as the log.

## Design

[Storage](../docs/internals/storage.md#recorded-output) describes it. Each query first asks the chunks, checks that what it has found is consecutive, and otherwise replays the log as before.
The replay therefore remains as the way to read a gap and to fill it, and the simulator compares the two after every run.

| Question | Options | Choice |
|---|---|---|
| What is stored? | The events, or an index that only directs the replay | The events. A directed replay still loads a snapshot and executes up to 64 MiB of log for each report that it needs |
| Who records? | One replica, or all | All. Members, subscribers and operators read from different replicas, so one recorder would need forwarding for each kind of read, and would take the day with it when it fails |
| Which thread encodes? | The applier copies each record and a job encodes it, or the applier encodes | The applier. A report and its feed message are about 200 bytes in memory, and encoding writes a fifth of that |
| How is a report found? | A chain through `previous_position`, reports sorted by session, a Bloom filter, or hashed keys with block numbers | Hashed keys, at 3 bytes for each key and block. A chain can only be read backwards, sorting needs a second pass, and a filter selects a whole chunk where a key selects 8 KiB |
| Are trades a separate run? | A second copy, or keys | Keys. They select the blocks that have a trade, of any firm or of one |
| How is ITCH stored? | As messages, or not at all | Not at all. Creating each message would cost every replica two lookups per event. A reader continues from the identifiers of one replay, and replays again only across a listing, a phase of the market or a break, which the chunk marks |
| What does a generation void? | The chunks after its fork, or all | All. The ledger does not know the fork's entry in every case, and both a generation and a skip record are rare |

The first two rows were decided by arithmetic; the alternatives were not built.

# Cluster seeds that fail without a diagnosis

These failed at `0406d895`, among about 4,400 new seeds. Any change of timing moves such a failure to other seeds, so none has a test of its own yet.

| Seed | Symptom | Evidence |
|---|---|---|
| 4449 | Two followers stay `Stalled` | They advance, but stay at the plan's `max_backlog_bytes` of 15,456, with archive batches of 483 bytes and a snapshot every 1,207. It passes with four times the backlog or the batch |

Each of these experiments also changes the timing, so they are evidence and not proof.

# A transfer never completed if its source read slowly

- **Found by** the independent test of the storage area.
- **Symptom.** A node with an empty disk never caught up if its sources needed over 1 s for their queued reads.
- **Cause.** The receiver abandoned a request after 1 s of silence. The source still ran the read, which delayed the next request further.
- **Fix.** A source reports each tick that a read is pending, unless its disk is stalled. The receiver accepts that for 8 s, and doubles the limit at each expiry until a transfer completes. Reads are then not repeated, so neither a limit on concurrent transfers nor a cache of verifications was needed, and the source still verifies a snapshot.
  - Cost: a new peer message, and a source whose reads alone hang is left after 9 s instead of 1 s.
- **Test.** `catches_up_from_sources_whose_reads_outlast_every_initial_timeout`, with the planted bug `IgnorePendingRead`.

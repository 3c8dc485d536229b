# A Recovery copy took a round trip and a sync for each chunk

- **Found by:** group seed 18,000,428,573.
- **Symptom:** After an override, a replica copied 616 chunks in 5 s, and missed the limit for progress. That seed has one entry in a chunk; real chunks have 64 KiB.
- **Cause:** The next request waited until the previous chunk was durable.
- **Fix:** It waits only while the disk's backlog is at its limit, as a standby does. Safety never depended on that wait: the writes stay in order, a raised term precedes the entries that need it, and only the durable log counts towards the recovery target.
- **Test:** `copies_a_long_log_after_an_override_without_waiting_for_each_sync`.

# A waiting halt applied twice

- **Found by:** the independent test of the market area.
- **Symptom:** `halt --all` halted a resumed instrument again after 256 other commands.
- **Cause:** it was repeated to every partition, and a ledger remembers only 256 command ids.
- **Fix:** `POST /market-commands` names the partitions that have confirmed, and nodes skip them.
- **Test:** `sends_no_request_to_a_partition_that_has_confirmed_and_forgotten_it` in `lotus-sim`.

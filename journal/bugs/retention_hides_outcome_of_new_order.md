# Retention hid the outcome of a new order

- **Found by:** the independent test of the storage area.
- **Symptom:** `lotus order` reported an unknown outcome after a lost connection, although the report was seconds old.
- **Cause:** that of [skipped_replay_delivers_old_fills](skipped_replay_delivers_old_fills.md): the replay from 0 met expired reports.
- **Fix:** the same. `lotus order` waits for the start of its own partition only, which costs a commit and up to 20 ms.
- **Test:** `refuses_a_request_for_a_partition_before_its_start_and_sends_the_later_ones` in `lotus-client`.
- **Script:** the tester's proxy drops `ReplayComplete` from a live connection until it sees an acceptance, so its set-up cannot complete once no order precedes `ReplayComplete`. `python/tests/test_lost_connections.py`
  replaces it on a real cluster: it ends the connection at each message, and requires the acceptance and that no earlier report is replayed.

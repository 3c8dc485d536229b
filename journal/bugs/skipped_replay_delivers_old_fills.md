# A lost first connection delivered the skipped fills

- **Found by:** the independent test of the storage area.
- **Symptom:** a session with `skips_replay` got all its old fills if its first request was in flight when the connection ended.
- **Cause:** the request was sent before the partition had a position, so only a replay from 0 could settle it.
- **Fix:** a request for a partition that has not started is refused with `Unavailable` and never sent. Holding it was rejected: request ids must rise on a connection, so it would hold a
  kill switch for the healthy partitions behind a dead one. Discarding the old reports of a replay from 0 was rejected too, because that replay can be long or expired.
- **Cost:** the first request waits for one more commit. With syncs of 0.3 s that exceeds the second for which `lotus order` waits, so with `--retries 0` it usually gets that refusal.
- **Test:** `refuses_a_request_for_a_partition_before_its_start_and_sends_the_later_ones` in `lotus-client`, and `test_sends_no_request_to_a_partition_before_its_start`.
- **Script:** the tester's proxy drops `ReplayComplete` from a live connection until it sees an acceptance, so its set-up cannot complete once no order precedes `ReplayComplete`. `python/tests/test_lost_connections.py`
  replaces it on a real cluster: it ends the connection at each message, and requires the acceptance and that no earlier report is replayed.

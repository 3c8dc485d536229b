# Open: `silent_replica_blocks_replay`

- **Found by:** a review of the journal and the manual, with an independent test.
- **Symptom:** After the upgrade, one dead node keeps a session from trading for as long as it stays dead.
- **Cause:** no retention boundary is logged until every node has reported its setting, and a replay of unexpired reports waits without a limit (journal/retention-boundary.md, "Limits of the plan").
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/admitted/silent_replica_blocks_replay.py`, which is expected to fail.

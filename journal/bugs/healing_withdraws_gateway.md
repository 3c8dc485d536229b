# Healing took a healthy node's gateway out of service

- **Found by:** the independent test of the replication area. No release has it.
- **Symptom:** The node that got a dead node's replica answered `/ready` with 503 for the whole backfill.
- **Cause:** The [first fix](ready_ignores_missing_history.md) for the gap of a catch-up counted every gap of a voter, also one from its time as a learner.
- **Fix:** The replica records the index from which it has caught up as a voter, and only later gaps count.
- **Test:** `is_restored_while_it_backfills_as_a_new_voter`.

# Open: `standby_is_current_without_published_messages`

- **Found by:** the independent test of the record area.
- **Symptom:** During an election a standby's feed says `is_current` although it has lacked an acknowledged order for far over 200 ms.
- **Cause:** `record_leader_commit` in lotus-replication/src/consensus/core.rs extends `current_until` whenever the standby has reached the commit index in its leader's message, also if that leader has not yet committed an entry of its term and so lacks the true index.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/record/standby_is_current_without_published_messages.py`, which is expected to fail.

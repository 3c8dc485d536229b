# A standby that is cut off together with its leader stays `is_current`

Status: open

- **Found by:** the independent test of the changes of voters. Release 0.4.0 has it too.
- **Symptom:** With five replicas and `failure_timeout=1s`, a standby said `is_current` for up to 0.5 s after a new leader had published a message that it lacked. With the default timeout the old leader steps down in time.
- **Cause:** Two of five are no quorum, but the standby takes every message of its leader as evidence.
- **Considered:** A leader without recent responses could set `is_behind` in its heartbeats. Its own evidence lasts 200 ms and the standby's another 200 ms, so that leaves 0.4 s, and appends have no such flag. A fix needs the age of the leader's evidence in heartbeats and appends, which changes the messages on the order path.
- **Test:** `known_issue_standby_of_cut_off_leader_stays_current` in `lotus-replication`.

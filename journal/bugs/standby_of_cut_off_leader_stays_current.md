# A standby that was cut off together with its leader stayed `is_current`

Status: fixed

- **Found by:** the independent test of the changes of voters. Release 0.4.0 has it too.
- **Symptom:** With five replicas and `failure_timeout=1s`, a standby said `is_current` for up to 0.5 s after a new leader had published a message that it lacked. With the default timeout the old leader steps down in time.
- **Cause:** Two of five are no quorum, but the standby took every message of its leader as evidence.
- **Fix:** With more than three voters, only a message that follows a quorum's responses is evidence.
  - An append counts only if its commit index is new.
  - The leader sets `is_behind` in each heartbeat that asks for a response. Once a quorum has responded, it sends another without that flag, which has the form of a commit notice.

  So the evidence is one round trip older than with three voters. No encoding changes, and each side works beside 0.4.0. Raft ignores the flag, and already accepts a commit notice at any time, so elections and commits are as before.
- **Cost:** One more message to each standby of such a group every 100 ms.
- **Rejected:** Setting `is_behind` only once the leader's own evidence has expired leaves 0.4 s. Sending the age of that evidence would change the messages on the order path.
- **Test:** `ends_the_evidence_of_a_standby_that_is_cut_off_with_its_leader` in `lotus-replication`, with and without load.

# Reports that only a silent replica retains count as expired

Status: open

- **Found by** the review of the manual against the promises of 0.2.0, in which only messages older than the retained history expire.
- **Symptom.** Two replicas have removed a day, and the third retains it but pauses for 5 s. A session gets `ReportsExpired` instead of its fills.
  The libraries' subscribers stop with `Expired` likewise. Either can ask again from the same number once that replica answers; a FIX session that has confirmed the `News` resumes after it.
- **Cause.** The [leader](replay_expires_at_leader_only.md) and the [subscribers](subscriber_stops_during_pause_of_last_replica.md) wait only 4 s for it.
- **Attempt.** Waiting without a limit was considered with those fixes, and rejected: a session's orders follow its replay, so with one node down it could not trade.
  A fix needs an answer that means "unavailable for now" and lets the session continue, which neither protocol has. It was not built.
- **Test.** `known_issue_silent_replica_expires_retained_reports` in `crates/lotus-sim/src/tests/retention.rs`. It passes with a pause of 3 s.

# Reports that only a silent replica retains count as expired

Status: fixed

- **Found by** the review of the manual against the promises of 0.2.0, in which only messages older than the retained history expire.
- **Symptom.** Two replicas have removed a day, and the third retains it but pauses for 5 s. A session gets `ReportsExpired` instead of its fills.
  The libraries' subscribers stop with `Expired` likewise. Either can ask again from the same number once that replica answers; a FIX session that has confirmed the `News` resumes after it.
- **Cause.** The [leader](replay_expires_at_leader_only.md) and the [subscribers](subscriber_stops_during_pause_of_last_replica.md) wait only 4 s for it.
- **Fix.** The [retention boundary is logged](../retention-boundary.md), so every replica retains the same days, and both timeouts are deleted. Reports after the boundary are replayed, or the replay waits.
- **Test.** `replays_the_unexpired_reports_that_only_a_silent_replica_holds_once_it_answers` in `lotus-sim`, with pauses of up to 20 s.

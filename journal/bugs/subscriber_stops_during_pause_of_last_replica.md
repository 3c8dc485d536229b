# Subscribers stopped with `Expired` while the only replica with their next message was paused

- **Found by** the independent test of the order path's fixes.
- **Symptom.** Two replicas had removed a message, and the third paused for 0.8 s. The subscribers stopped for good.
- **Cause.** [Their search](subscriber_stops_at_one_expired_replica.md) ended after one round, whether or not each replica had answered.
- **Fix.** The Rust, SoupBinTCP and Python subscribers repeat it until every replica has answered, or for 4 s.
- **Cost.** While a replica is down, an expiry is reported 4 s later. Without a limit it would never be, so a longer outage still stops the subscriber, which can start again at the same number.
  SoupBinTCP also waits if a listed node has no replica. The first version counted a rejected login as an answer, and still stopped once on real processes: a replica
  that cannot serve yet rejects it alike.
- **Tests.** `stops_only_if_the_next_message_has_expired_at_every_replica_that_answers` and `waits_for_a_silent_or_rejecting_node_before_it_reports_an_expiry` in `lotus-client`,
  and `test_waits_for_a_silent_replica_before_it_reports_an_expiry`. The first required the stop within 100 ms although a replica was down, which was the bug. It now requires it between 3.5 and 4.5 s.

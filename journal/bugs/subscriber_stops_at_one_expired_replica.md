# Subscribers stopped at one replica's `Expired`, although the others retained the messages

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** with a lower `retained_days` at the leader, the Rust and Python subscribers stopped, while the SoupBinTCP client got the messages.
- **Cause:** both treated the first `Expired` as final, but each node applies its own retention.
- **Fix:** they try every replica, and stop once all have answered `Expired` or the search returns to one that has.
  The reproducing script also expects a FIX replay from another replica. That case was [another bug](replay_expires_at_leader_only.md).
- **Tests:** `stops_only_if_the_next_message_has_expired_at_every_replica_that_answers` in `lotus-client`, and
  `test_subscribes_at_another_replica_if_the_next_message_has_expired`.

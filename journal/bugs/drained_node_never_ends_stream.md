# A node that had lost its replica never ended the streams

**Found by.** The independent tests of the feed area and, as `stream_not_ended_when_replica_leaves`, of the record area.

**Symptom.** After a drain, a subscriber got heartbeats without end instead of `SubscribeRejected`.

**Cause.** Only a new request checked that the node hosts the channel.

**Fix.** A feed or drop copy subscription that has sent what the node has ends with `Unavailable`. The protocol allows `NotHosted`
only as the reply to a request.

**Test.** `claims_to_be_current_only_while_it_publishes_when_its_replica_moves_away` in
`crates/lotus-sim/src/tests/stale_feed.rs`, which expected the endless heartbeats, and now expects the end.

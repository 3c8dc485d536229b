# The blocking subscriber returned messages of a replaced subscription

**Found by.** The independent test of the clients and connectors.

**Symptom.** After a snapshot and a subscription from message 21, `receive` returned messages 2 to 20.

**Cause.** The wrapper's queue kept the events of the earlier subscription.

**Fix.** `subscribe`, and so `fetch_snapshot`, discards the channel's queued events. A Python program cannot replace a
subscription.

**Test.** `returns_no_queued_message_of_a_replaced_subscription` in `crates/lotus-client/tests/client/blocking.rs`.

# A subscription after a snapshot was completed before its first message

**Found by.** The independent test of the clients and connectors.

**Symptom.** After `fetch_snapshot`, a subscription of 20 messages yielded `Completed` at once.

**Cause.** The call removed only the `Snapshot` event of its own subscription, and left its `Completed`.

**Fix.** It discards the channel's remaining events.

**Test.** `completes_a_subscription_after_a_snapshot_only_after_its_messages` in
`crates/lotus-client/tests/client/blocking.rs`.

# A snapshot could not be fetched again after a timeout

**Found by.** The independent test of the clients and connectors.

**Symptom.** Every later `fetch_snapshot` or `subscribe` of the channel failed at once with `SnapshotInProgress`.

**Cause.** The timeout left the subscription, and the failing calls never read its reply.

**Fix.** A failed call ends the subscription. Waiting for the old reply would return a book from before the new call. Replies
name no request, so the connection is closed; the cost is that its other channels log in again, without a gap.

**Test.** `fetches_a_snapshot_after_a_timeout_without_taking_the_late_reply` in
`crates/lotus-client/tests/client/blocking.rs`.

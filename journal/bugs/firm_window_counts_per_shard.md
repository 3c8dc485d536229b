# A firm's window counted at each shard

- **Found by:** a review of the journal.
- **Symptom:** A firm with sessions on three shards was said to have three times its bound of requests in flight.
- **Cause:** The journal was outdated: the gateways of a node at which a firm has a connection divide its window equally.
- **Fix:** The entry on gateway shards now says so. The code has not changed.
- **Test:** `divides_a_firms_window_between_the_gateways_of_a_node` in `crates/lotus-gateway/src/window/tests.rs`.

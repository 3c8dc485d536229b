# A paused or cut-off node served a revoked login

- **Found by:** a review of the manual, which stated it as a limit.
- **Symptom:** A revocation is confirmed without a node that is absent. That node showed the login market data and reports until it had the change.
- **Cause:** The node knew that its logins might be outdated, but used that only to soften the refusal of an unknown secret.
- **Fix:** From an isolation or a pause of 200 ms until it has applied its peers' records, the feed port and SoupBinTCP send no data. A gateway with connections from before then keeps its streams closed; a later login is checked by the leaders. Closing the streams of every gateway was tried first, and stopped new logins while a large merge lasted. Without a majority, the return now waits for the reachable members, and no longer passes before any has answered. Cost: one round trip after such a pause, and no feed from an isolated node.
- **Test:** `shows_no_report_to_a_login_that_was_revoked_while_the_node_was_paused` and `serves_no_retransmission_while_the_node_may_have_missed_a_revocation` in `crates/lotus-sim/src/tests/feed_thread.rs`, and `shows_no_report_to_a_connection_whose_login_was_revoked_while_its_gateway_was_paused` in `fix_requests.rs`.

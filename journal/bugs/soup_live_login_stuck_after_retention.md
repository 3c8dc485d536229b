# A live SoupBinTCP reader of an idle channel got nothing after retention

**Found by.** The independent test of the connectors area.

**Symptom.** `lotus feed --itch` without `--from` was disconnected by every node, and missed new orders.

**Cause.** Sequence number 0 was accepted as that of the most recent message, although it had expired. The client then asked for
it again and again.

**Fix.** Such a login is answered once the node has the message, and with the next number if it cannot get it or a newer message
comes first. Always starting after a message that is not in memory would have weakened the protocol. The cost is that Login
Accepted on an idle channel waits for one recomputation, as the first message already did.

**Test.** `starts_after_the_most_recent_message_if_that_has_expired` in `crates/lotus/tests/members/soup.rs`.

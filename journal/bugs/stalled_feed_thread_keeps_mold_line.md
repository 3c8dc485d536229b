# A stalled feed thread kept its MoldUDP64 line

Status: fixed

- **Found by** the independent test of the feed area.
- **Symptom.** While the feed thread of a line's sender was stalled, no replica took over the line.
- **Cause.** The scheduler renewed the node's claim from the replica's state alone, although the feed thread sends the packets.
- **Fix.** It renews the claim only when the feed thread has emptied the queue of reports, which that does every 20 ms. The claim then ends after the same 500 ms as for a stale replica.
- **Also fixed.** With five replicas, both lines went to one node if their two senders had failed, or one and the preferred leader. A substitute now takes only one line while another is able. That starts with cluster version 5: the independent test of the fixes showed that nodes with different rules each left a line to the other.
- **Tests.** `takes_over_the_lines_of_replicas_whose_feed_threads_are_stalled` in `crates/lotus-sim/src/tests/market_data.rs`, and `keeps_the_lines_on_different_nodes_while_two_are_unsuspected` in `lotus-feed`.

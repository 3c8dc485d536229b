# A paused node stalled the stream

- **Found by:** the independent test of the audit area.
- **Symptom:** Nothing was printed for 10 s per partition that read from that node.
- **Cause:** One thread polled the partitions in turn with blocking calls, and each found the failure by its own timeout.
- **Fix:** Each node has a thread with one request in flight. Once that is 1 s old, its partitions also ask the other nodes, and the first answer counts. A thread for each partition would need up to 1,024 connections and pages at once. A page that takes over 1 s may be computed by several replicas.
- **Test:** `prints_a_trade_long_before_the_request_to_a_paused_node_times_out`.

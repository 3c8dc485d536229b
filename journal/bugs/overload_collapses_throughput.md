# Overloaded nodes on contended CPUs accept almost no order

Status: open

- **Found by** [the final check of 0.4.0](../final-check-0.4.0.md).
- **Symptom.** Three nodes on twelve contended CPUs were offered 250,000 requests/s, and accepted almost none.
- **Cause.** Not established. It may be the load generator's. With the nodes and the load on the same four busy CPUs, the accepted rate fell from 18,300/s at 20,000 offered to 6,500/s at 250,000. But the generators were then 468 ms behind their schedule, and 83% of the refusals were `DeadlineExpired`.
- **Fix.** Open, and none was tried.
- **Test.** The optional known-issue script `overload_collapses_throughput.py` **has not shown the bug**. It gives the generators their own CPUs. Nodes that shared one CPU with a busy loop accepted 10,600 to 12,400 of 250,000 requests/s in three runs, and 8,900 of 10,000. Without the loop they accepted 9,800/s at 250,000 and 16,800/s at 20,000; three runs at 400,000 accepted 16,200 to 24,900/s.

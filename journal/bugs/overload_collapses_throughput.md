# Overloaded nodes on contended CPUs accept almost no order

Status: open

- **Found by** [the final check of 0.4.0](../final-check-0.4.0.md).
- **Symptom.** Three nodes on twelve contended CPUs were offered 250,000 requests/s, and accepted almost none.
- **Cause.** A node that never sleeps waits for the time slices of the processes that share its CPU. With three nodes and a busy loop on one CPU, reading and refusing 250,000 requests/s keeps each node runnable,
  and a log of the credits' rounds showed input that had waited 10 to 22 ms. Nearly every order has expired before it is read, so no rule of admission can save it.
- **Fix.** Open. The [gateway's credit](../admission-credit.md#credits-that-share-a-bottleneck) falls to its minimum there, and refuses some orders that were acknowledged late before.
- **Test.** The optional known-issue script `overload_collapses_throughput.py`. On a busy host, nodes that accepted 6,700 to 8,900 of 10,000 requests/s accepted 5,000 of 250,000 without that credit, and 1,500 to 2,900 with it.
  On an idle host it has not shown the bug.

# An order at a leader's failure can take more than three syncs

Status: fixed

- **Found by** 300 seeds of the test of [orders across an election](../eager-failover.md#orders-across-an-election).
- **Symptom.** Orders that are sent 100 µs after the leader's kill are normally accepted after three syncs. In 2 of 400 seeds they took five or six. All were accepted once and in order.
- **Cause.** A replica that does not serve keeps each gateway's last request for a stream, and kept it across terms. A fence that had reached it around an earlier hand-over was therefore proposed
  at its next election, before the gateway's new fence. That took the epoch which the new fence's orders had been given, so they were void, and the gateway had to fence again and resend them.
- **Fix.** A request records the term of its arrival, and a new leader drops those of earlier terms. A gateway fences again whenever the claimed term changes.
- **Result.** 2,500 of 2,500 seeds take three syncs. With four threads the control group's vote takes a fourth, if the dead node led that group too.
- **Test.** `voids_no_order_by_a_fence_from_an_earlier_term` in `lotus-sim`.

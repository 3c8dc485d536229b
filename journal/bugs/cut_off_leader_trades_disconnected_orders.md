# A leader that had kept its quorum in isolation filled orders whose cancel was overdue

- **Found by** the independent test of the core, with a script and by chance in its fault check.
- **Symptom.** A leader and one standby were cut off for 8 s. The first order after that filled one whose grace period had ended 7 s earlier. 0.4.0 does the same.
- **Causes.** The gate of cancel on disconnect closed, but only a poll of the market reads it, and a leader without a schedule never polled.
  With that fixed, one seed of four still failed: the gate opened for a lease whose close the node had missed.
- **Fix.** Closing the gate requests a poll. Until the gateways have repeated every lease, or a peer has supplied a copy, only a lease that was renewed after the node's outage counts.
- **Cost.** If no peer has the leases, as after a stall of the whole cluster for over 1 s, a partition with protected orders refuses requests for up to 1 s more.
- **Test.** `cancels_before_a_leader_that_has_kept_its_quorum_in_isolation_accepts_an_order` in `lotus-sim`.

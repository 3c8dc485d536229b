# A minority that trades cancels the orders of sessions on the other side

Status: open

- **Found by** the independent test of the core.
- **Symptom.** Three of nine nodes, with the control group's quorum, are cut off for 6 s. They cancel the day order of a session that stays connected to the majority. In 0.4.0 such a minority was isolated, and canceled nothing.
- **Cause.** It [serves its partitions](healthy_partitions_refuse_all_logins.md), so the leases from the other side's gateways expire.
- **Why it stays.** In one run the six other nodes are dead, and their sessions gone. In the other they are cut off. The three receive the same bytes in both. They accept orders, so the first run must cancel, and the second must not.
  The member cannot cancel those orders itself during the cut, so canceling is the safer answer. Isolating such a minority again would stop healthy partitions whenever most nodes are dead.
- **Fix.** None was tried.
- **Test.** `known_issue_serving_minority_cancels_connected_sessions_orders` in `lotus-sim`.

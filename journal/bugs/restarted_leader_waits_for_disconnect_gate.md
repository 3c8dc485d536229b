# A node that was elected just after its start refused orders for over 1 s

Status: fixed

- **Found by** cluster seed 201019.
- **Symptom.** With cancel on disconnect, the leader paused 13 ms after another replica's node had restarted. That replica was elected 3 ms later, and refused orders for the remaining second.
- **Cause.** A started node closes each partition's gate, as after an outage, and opens it when a sample finds another leader. Samples were 20 ms apart, and this node followed a leader only between two.
  It then waited until it could cancel the orders of sessions without a lease, which takes 1 s after a start. A trace that leaves the seed's timing unchanged showed the closed gate as the check that failed.
- **Why the first directed test passed.** The gate also opens once every session with protected orders has a lease, and the node copies those from a peer. The wait needs an expired lease, or peers that have just started too.
- **Fix.** While a gate is closed, each change of a leader or of the node's isolation causes a sample.
- **Test.** `trades_at_once_with_a_leader_that_has_restarted_just_before_its_election` in `lotus-sim`.

# A forced recovery executed refused orders after 16 later terms

- **Found by** the independent test of the core.
- **Symptom.** A deposed leader stayed down during 17 changes of leader, and was then the only survivor. 63 of 87 refused orders were filled.
- **Cause.** Nodes evicted the oldest term start, although an absent replica still held the entries that it had replaced.
- **Fix.** The gossip of term starts also has the term of the sender's last committed entry. Each node stores that per replica, and retains the 16 starts after it beside the latest 16. A voter that has not reported counts as term 0. A replaced voter counts until it returns or is removed.
  - Safety: the terms only select which committed starts are retained. The rule that discards requests is unchanged, and so are Raft, Recovery and membership.
  - Rejected: retaining every start, which lets each gossip message and write grow without bound.
  - Limit: a node that first hears of a partition during the absence of a voter that is already replaced retains nothing for it.
  - Cost: one field in a peer message, a third list in `committed-positions`, and at most 16 more starts per absent replica.
- **Test.** `discards_the_requests_of_a_deposed_leader_after_many_later_terms` in `lotus-sim`, also with restarts of the only witness.

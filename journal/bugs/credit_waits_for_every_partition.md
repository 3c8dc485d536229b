# A stopped partition keeps its part of a credit limit

- **Found by** the independent test of the admitted area.
- **Symptom.** While one of two partitions is down, the other refuses an order of 600 under an unused limit of 1,000.
- **Cause.** A partition accepts orders within its share without asking, so a silent one may be using that share.
- **Fix.** None exists. Let a firm have a limit of 1,000, and let partition A, with the nodes that it can reach, be cut off from the replicas of partition B. Take any protocol that keeps the limit, and in which partitions fail independently.
  1. In the first run, B's replicas have stopped and the firm has no exposure. Its order of 600 at A must be accepted, or the bug remains.
  2. By symmetry, in a run in which A's side has stopped instead, an order of 600 at B must be accepted.
  3. In the third run nothing has stopped, the sides are cut off from each other, and the firm sends both orders. A's side receives exactly what it does in the first run, and B's side what it does in the second. Both accept, and the firm can trade 1,200.

  So at least one side must refuse an order that would be safe, however the shares are divided.

  Leases from the control group would let the side with its quorum take the other's *unused* credit, but that side cannot know what is unused. Consider the first run, and one in which B has accepted and traded 500 just before it stopped. A's side can tell them apart only if B has stored each order's exposure outside its own replicas before accepting it. That is a second commit for every order, and it stops every partition's limited firms when that store is down, which breaks the same promise.
- **Test.** None passes. `does_not_use_credit_that_a_lost_history_has_given_away` and `neither_exceeds_nor_loses_credit_through_failovers_and_cuts` in `lotus-sim` show the safe side.

A second reader could not refute the proof, but found the cost of narrowing overstated: credit that is fetched in chunks from a pool in the control group would free the share of a partition that the firm has never used.

# A cancel removed another order of its session once a duplicate replace had expired

- **Found by** the review of [the expiry of failed replaces](cancel_misses_order_after_first_link_expires.md), and shown by a unit test.
- **Symptom.** Orders 1 and 2 were live. The replaces of 1 by 2, 2 by 3 and 3 by 4 failed, and then 4,094 others on the same
  connection. The cancel of 4 removed order 1 instead of order 2.
- **Cause.** To bound a chain of any length, the gateway dropped the id that an expiring replace would have created, here 2. It
  does not know the live ids, so that was a guess. Three repairs only changed when it guessed.
- **Fix.** A chain skips no id that may be live, and says when it lacks one.
  - An expired link stays while a later replace or an unanswered cancel depends on it. The latter was a further miss: a cancel
    that was held during a failover lost its chain if 4,096 replaces were refused meanwhile.
  - Beyond 4,096 such links the oldest is evicted, and its dependents are marked incomplete. They take over its previous id only
    if their own `UnknownOrder` has proved the skipped id absent. That keeps the usual long chain exact: one replace fails, and
    all later ones name no order.
  - The ledger refuses a cancel with an incomplete chain as `Overloaded` unless it finds the order. A cancel under the order's
    own id needs no chain, so it always works.
  - Rejected: a range or Bloom filter of the dropped ids, which the ledger would have to compare with all of the session's
    orders; and asking the ledger before each eviction, which needs the same refusal while the partition is unavailable.
  - Cost: the guess was usually right, and now such a cancel is refused. That takes a chain which began more than 8,192 failed
    replaces ago, and whose evicted ids were not all proved absent or whose order has ended. A chain in format 3 has one more byte.
    The refusal is [an open bug](long_replace_chain_refuses_cancel.md).
- **Test.** In crates/lotus-ledger/src/tests/cancel_chains.rs, `cancels_the_order_whose_id_an_expired_replace_has_duplicated`, and
  `cancels_the_order_of_the_sequential_model_or_refuses_while_failed_replaces_expire`, which compares 600,000 random steps at
  capacities of 1 to 6 with a model that forgets nothing. `keeps_the_chain_of_a_held_cancel_while_later_replaces_fail` is in
  crates/lotus-ledger/src/renames/tests.rs. The tests there that expected a skipped id now expect the whole chain.

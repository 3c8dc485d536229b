# New orders trade past a credit limit that was just lowered

- **Found by** the independent test of the admitted area.
- **Symptom.** A firm had traded 900 in one partition. Its limit was lowered to 1,000, and it bought 400 in another.
- **Cause.** Each partition used its share of the new limit at once, although another's exposure could exceed that partition's share. Credit that a cancel freed later was also used again before such a deficit was collected.
- **Fix.** From rules version 5, a partition logs the previous limit, and grants only what the others would leave if they had used all of their shares of it. It asks each peer whether its limit is as low and its share covers its exposure. A peer with a deficit collects credit and does not answer. `ConfirmLimit` ends the restriction once all have answered. A check of the default limit covers all firms, and its answers list the exceptions.
  - Suspending the whole grant is simpler, but would cancel triggered stops after any small reduction.
  - The first attempt let a refused order keep its credit during the check, so the deficit for which it waited was never covered.
  - A check is repeated at doubling intervals of up to 1 s, and after each refusal, because an exposure can stay above a limit all day.

  Cost: a first limit grants nothing for about one round trip and one commit, and for as long as a partition is down or lacks that limit. That includes the default limit of a new venue. A deficit from before the finalization has no check.
- **Test.** The two `uses_` tests in `crates/lotus-sim/src/tests/credit/limit_changes.rs`, and `restricts_a_lower_default_limit_until_the_peers_keep_it_for_that_firm` in `lotus-ledger`.

# A firm's first credit limit stalled each partition

- **Found by** reading the manual, which stated the delay.
- **Symptom.** A first limit delayed each partition's other requests by about 0.1 s for each million orders.
- **Cause.** `start_tracking` found the firm's live orders in one command, by visiting every book.
- **Fix.** It visits only the firm's orders. From rules version 5, more than 1,024 take one [job](../jobs.md) for each firm, during which they cannot trade and the firm enters none. That costs the firm, and the orders that would reach its own, about 2 s of refusals for each million orders in a partition. Tracking every order from its entry would have slowed the order path of all firms. Letting the limit start at the end of the scan would have refused nothing, but every report of a limit would have had to wait for that. With 2 million quotes, [one cancel still took 84 ms](../jobs.md#pace), probably while the heap grew.
- **Test.** The cases "default credit limit" and "member's credit limit" of `bounds_the_cost_of_each_entry` in `lotus-ledger`, and `answers_a_first_credit_limit_with_the_exposure_of_all_live_orders`.

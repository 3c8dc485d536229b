# A firm's first credit limit stalls each partition

- **Found by** reading the manual, which states the delay.
- **Symptom.** A first limit delays each partition's other requests by about 0.1 s for each million orders.
- **Cause.** `start_tracking` finds the firm's live orders in one command, by visiting every book.
- **Fix.** Open. Tracking every order from its entry would slow the order path of all firms. The scan needs logged steps, between which the firm has no grant, and the exposure must follow only the orders of the instruments that it has passed.
- **Test.** `known_issue_first_credit_limit_stalls_partitions` in `lotus-ledger`, which is expected to fail.

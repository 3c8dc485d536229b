# A cancel removes another order of its session once a duplicate replace has expired

Status: open

- **Found by** the review of [the expiry of failed replaces](bug-cancel_misses_order_after_first_link_expires.md), and shown by a unit test.
- **Symptom.** Orders 1 and 2 are live. The replaces of 1 by 2, 2 by 3 and 3 by 4 fail, and then 4,094 others on the same
  connection. The cancel of 4 removes order 1 instead of order 2. Its report names order 1.
- **Cause.** To bound a chain of any length, the gateway drops the id that an expiring replace would have created, here 2. It does
  not know that this id is live.
- **Attempt.** Expired links now stay while the end of a chain depends on them, which keeps id 2 for a cancel of 3 only. Keeping
  all is unbounded, and ending the chain at the expired link makes the cancel after every long run of failures miss its order,
  which takes no duplicate id. A fix needs the gateway to ask the ledger before it drops an id; that was not tried.
- **Test.** `known_issue_expired_duplicate_replace_redirects_cancel` in crates/lotus-ledger/src/tests/cancel_chains.rs.

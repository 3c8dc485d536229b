# A cancel misses its order if over 8,192 failures separate two of its failed replaces

Status: open

- **Found by** the fix of [the case with over 4,096](bug-cancel_misses_order_after_interleaved_replaces.md).
- **Symptom.** The replace of 1 by 2 fails, then 8,192 others on the connection, and then that of 2 by 3. The cancel of 3 gets `UnknownOrder`
  instead of a refusal, and order 1 stays live. A cancel under the order's own id works.
- **Cause.** The gateway has removed the first link, and cannot tell id 2 from that of a finished order.
- **Attempt.** The fix moved the limit from 4,096 to 8,192. Two designs for the rest were rejected, and not built. Marking every new chain as incomplete
  once a link was removed would refuse for ever the common cancel that follows a failed replace of a filled order.
  A range or Bloom filter of the removed ids does the same once it is full, and an exact set has no bound.
- **Test.** `known_issue_replace_of_forgotten_id_misses_cancel` in `crates/lotus-ledger/src/tests/cancel_chains.rs`. It passes with 8,191 other failures.

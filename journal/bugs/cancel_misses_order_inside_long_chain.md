# A cancel missed an order inside a chain of over 1,024 replaces

- **Found by** the independent test of the cancels area.
- **Symptom.** Of 1,100 pipelined replaces only the first succeeded. The cancel of the last id was rejected, and the
  order stayed live.
- **Cause.** A long chain [kept its newest ids and its oldest](cancel_misses_order_after_long_replace_chain.md), but
  any id in it can be the live one.
- **Fix.** A cancel carries its whole chain. Beyond 8,192 ids, which needs over 4,096 unanswered replaces, it is refused
  as `Overloaded` unless its own id is live. Cost: such a cancel journals up to about 100 KB instead of 12 KB, and takes eight times as long.
- **Test.** `carries_every_id_of_unanswered_replaces_or_refuses_the_cancel` in
  crates/lotus-ledger/src/renames/tests.rs.

# A waiting partition skipped a revocation that was reversed

- **Found by:** the independent test of the access area.
- **Symptom:** A login was revoked and restored, and an instrument delisted and listed, while a partition had no quorum. Their
  orders stayed open.
- **Cause:** The control group keeps each key's latest record, and leaders derived the cancels from that state.
- **Fix:** Each revocation and delisting also writes a record that its reversal does not overwrite, and a partition applies those
  above its version. Counters inside the records would have changed their stored and exported forms. Gateways close connections
  for these records too. Cost: up to two small records per changed login, and one per firm or instrument.
- **Test:** `cancels_orders_for_a_revocation_or_delisting_that_was_reversed_while_the_partition_waited` in
  `crates/lotus-sim/src/tests/logins.rs`.

# A FIX cancel of a failed replace missed a native order with an id of 2^63 or more

- **Found by** the independent test of the clients area.
- **Symptom.** A FIX replace of such an order failed. The cancel of its `ClOrdID` got `UnknownOrder`, and the order stayed live.
- **Cause.** Such a decimal name can mean a native id or a hashed `ClOrdID`. The ledger decided that only for the name in the
  request, and the chain had only the hash.
- **Fix.** The gateway appends the native id to a chain that ends with such a name, and the ledger keeps one of the two by the same
  rule. It is a rule of format 3, and no layout changes. Cost: one more journaled id in such a chain, and one hash for each FIX
  request with two or more earlier ids.
- **Test.** `follows_a_failed_replace_to_a_native_order_with_a_high_id` in crates/lotus-sim/src/tests/fix_requests.rs.

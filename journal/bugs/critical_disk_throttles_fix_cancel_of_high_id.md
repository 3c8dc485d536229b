# With critical disks, FIX could not cancel native orders with ids of 2^63 or more

- **Found by** the independent test of the connectors.
- **Symptom.** After the session's credit of 64, each such cancel got `Throttled`, and its order stayed open.
- **Cause.** The filter of no-op cancels looked up only the hash of `OrigClOrdID`. Only the ledger resolved that text to the native id.
- **Fix.** The filter looks up both.
- **Test.** `finds_the_native_order_with_a_high_id_that_a_fix_cancel_names` in `lotus-partition`.

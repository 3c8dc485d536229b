# A node of a restored cluster could not start on a new disk without the file of the first start

**Found by.** The independent test of the storage area.

**Symptom.** It exited at every start, although its peers had imported the reference data long before.

**Cause.** A missing `restored-reference.json` was an error whenever the node had no stored settings.

**Fix.** Like a node without a CSV file, it imports nothing and gets the data from its peers. It logs a warning. If no node has
the file, the venue does not open.

**Test.** `imports_nothing_after_a_restore_without_the_restored_records` in `crates/lotus/tests/members/storage/copies.rs`.

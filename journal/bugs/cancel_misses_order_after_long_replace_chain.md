# A cancel missed its order after over 1,024 pipelined failed replaces

- **Found by** the independent test of the core area.
- **Symptom.** After 1,100 rejected replaces in one write, the cancel of the last id was rejected and the order
  stayed live.
- **Cause.** A long chain was cut to its newest 1,024 ids, which dropped the only live one.
- **Fix.** A cut chain keeps its oldest id.
- **Test.** `keeps_the_first_id_in_bounded_memory_when_every_replace_fails` in
  crates/lotus-ledger/src/renames/tests.rs.

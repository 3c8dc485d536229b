# A request without effect erased a failed replace

- **Found by** the independent test of the record area.
- **Symptom.** After a failed `Replace 1->2` and a rejected `NewOrder 1`, `Cancel 2` missed order 1.
- **Cause.** The gateway deleted an alias when a request that reuses one of its ids arrived, before that request had
  an outcome.
- **Fix.** Only an outcome ends an alias. A cancel that depends on a pending outcome waits for it. A mass cancel or
  kill switch passes it.
  The wait has since been replaced by [one rule in the ledger](rejected_replace_aliases_live_order_id.md).
- **Test.** `ends_the_alias_of_a_failed_replace_only_when_its_order_id_is_used_again_successfully` in
  crates/lotus-sim/src/tests/requests.rs, and the random seeds.

# A refused mass cancel got an order refused

- **Found by** the independent test of the core area.
- **Symptom.** A mass cancel behind a queued order was `Throttled`, and the order `Overtaken`.
- **Cause.** The barrier was set before the decision, and the filter of repeated mass cancels did not count queued
  orders.
- **Fix.** Only a sequenced mass cancel sets a barrier, and a queued order lets the next one pass.
- **Test.** `admits_a_repeated_kill_switch_behind_a_queued_order` in crates/lotus-sim/src/tests/allowances.rs.

# The FIX status of a finished short sale had Side 2

Status: fixed

- **Found by** the independent audit.
- **Symptom.** A status request for a filled order with 54=5 got 54=2.
- **Cause.** `FinishedOrder` had no marking.
- **Fix.** From rules version 5 its side is a `MarkedSide`, whose first two variants keep the old encoding. An order that has ended under version 4 still has 54=2.
- **Test.** `triggers_a_short_stop_and_applies_a_minimum_quantity_and_self_trade_groups` in `crates/lotus/tests/members/quickfix.rs`.

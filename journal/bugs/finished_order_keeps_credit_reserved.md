# A finished order keeps its credit reserved

- **Found by** the independent test of the controls area.
- **Symptom.** After an unfilled immediate-or-cancel order that had needed a transfer, the firm's order in another partition was refused for 2 s.
- **Cause.** A reservation ended only if the scan, every 25 ms, saw the exposure at or above it.
- **Fix.** A covered need ends at the scope's next accepted order, which the ledger counts outside the snapshot, or at a peer's second request.
- **Test.** `passes_on_the_credit_of_an_order_that_has_finished_or_is_not_retried` in `crates/lotus-sim/src/tests/credit/allocation.rs`.

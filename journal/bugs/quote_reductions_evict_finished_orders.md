# Reductions of a quote displaced a session's finished orders

Status: fixed

- **Found by** the independent test of the FIX area.
- **Symptom.** After 128 reductions of a traded quote, the status of the only finished order was not retained.
- **Cause.** Each `Replaced` without a label added two of the session's 256 entries.
- **Fix.** From rules version 5, a replace that keeps its id adds none.
- **Test.** `retains_a_finished_order_through_many_reductions_of_a_traded_quote` in `crates/lotus/tests/members/quickfix/quotes.rs`.

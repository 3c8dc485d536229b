# A mass quote gets its credit slowly

- **Found by** the independent test of the user area.
- **Symptom.** A mass quote that needed half of an unused limit still had rejected sides at its fourth attempt.
- **Cause.** Each rejected side replaced the reservation with its own value, so the peers were asked for one side's credit.
- **Fix.** The ledger sums the rejected sides, and reports one need after the last entry. A need of a risk group's order now also covers its firm's limit in the same round.
- **Test.** `collects_the_credit_of_all_sides_of_a_mass_quote_at_once` in `crates/lotus-sim/src/tests/credit/allocation.rs`.

# `lotus fault crash:owner=SYMBOL` fails for an idle instrument

- **Found by** the independent test of the endurance area.
- **Symptom.** It got HTTP 404 for a listed instrument beyond a partition's first 1,024.
- **Cause.** Such an instrument gets its owner only after its first order, and the fault found only running processes.
- **Fix.** The fault starts the owner first.
- **Test.** `starts_the_owner_of_an_idle_instrument_for_a_fault` in `crates/lotus-sim/src/tests/ledger_failures.rs`.

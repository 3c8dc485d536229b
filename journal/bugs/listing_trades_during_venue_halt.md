# An instrument that is listed after `halt --all` trades

Status: fixed

- **Cause:** the halt was one command for each listed instrument, and the ledger had no record of it.
- **Fix:** the ledger [stores the halt](../operator-command-order.md), and a new listing starts halted.
- **Test:** `halts_an_instrument_that_is_listed_during_a_halt_of_all` in `crates/lotus/tests/members/live_market.rs`.

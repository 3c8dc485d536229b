# A quote with an unknown outcome printed order id 0

- **Found by:** the independent test of the clients area.
- **Symptom:** `lotus order quote` with an unknown outcome prints order id 0, so the documented cancel finds nothing while both quotes rest.
- **Cause:** `run` (lotus/src/commands/order/mod.rs) prints `Action::get_order_id`, which is 0 for a mass quote.
- **Fix:** the command prints one line for the id of each side.
- **Test:** `names_both_sides_of_a_quote_whose_outcome_is_unknown` in `crates/lotus/src/commands/order/mod.rs`.

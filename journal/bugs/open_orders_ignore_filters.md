# The console answered a mistyped filter with an empty list

**Found by.** The independent test of the console area.

**Symptom.** The symbol `aapl` or firm 99 gave "0 of 0 open orders", and the id field had no effect.

**Cause.** Only the command line checked the names, and the order query has no id.

**Fix.** The check moved into `fetch_open_orders`, which both use. The list of connections had the same mistake in both
interfaces. An id now selects by order id, `ClOrdID` or `OrderID`.

**Test.** `searches_open_orders_by_every_field_and_names_a_mistyped_one` in `crates/lotus/tests/members/console_api.rs`.

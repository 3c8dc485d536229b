# An order in a new listing ended the demo

**Found by.** The independent test of the console area.

**Symptom.** `lotus demo` exited with "the feed has the unlisted symbol" and deleted its cluster.

**Cause.** Its display required a book for every symbol, and had books only for the samples.

**Fix.** It counts such an instrument's trades without keeping its book, which it never prints.

**Test.** `shows_a_trade_of_an_instrument_that_was_listed_later` in `crates/lotus/src/commands/demo/display.rs`.

# The console still listed a broken trade

**Found by.** The independent test of the console area.

**Symptom.** A broken trade stayed the newest one, also after a reload, and its trace still offered the break.

**Cause.** The list ignored `TradeBroken`, showed an uncross as one row without trade ids, and kept old rows between
polls.

**Fix.** Each trade of an uncross has its own row. The node omits broken trades and names them, so the console drops its
older rows too. A trace is fetched again after a break, and offers none for a broken trade.

**Test.** `drops_broken_trades_from_the_list_also_within_an_uncross` in `crates/lotus/tests/members/console_api.rs`.
`browser-tests/operator.js` checks the page.

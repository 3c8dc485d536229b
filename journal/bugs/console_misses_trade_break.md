# The console listed a trade that was broken while it showed another instrument

- **Found by** the independent test of the connectors area.
- **Symptom.** After the break and 30,000 further orders, the trade still stood in the list.
- **Cause.** The console keeps earlier trades between polls, and a node names only the breaks that it has in memory.
- **Fix.** The node says whether it has every message since the previous poll, and the console otherwise drops what it kept. Cost: the list can be shorter after a gap.
- **Test.** `drops_a_trade_whose_break_is_no_longer_in_a_nodes_memory` in `crates/lotus/tests/members/console_api.rs`.

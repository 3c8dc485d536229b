# After a forced recovery, the console showed the lost phase and trades

- **Found by** the independent test of the connectors area.
- **Symptom.** The closed market was shown as continuous, with 20 lost trades, also after a reload.
- **Cause.** The console ignored a market status with a lower log index than any earlier one, and kept trades across the jump of the numbers.
- **Fix.** It compares indexes only among the answers of one round. The jump is [a gap](console_misses_trade_break.md), which drops the kept trades.
- **Test.** `shows_the_newest_market_of_a_round_even_if_an_earlier_round_had_a_higher_index` in `lotus-console`.

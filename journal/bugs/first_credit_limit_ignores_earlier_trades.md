# A firm's first credit limit ignores its earlier trades

- **Found by** the independent test of the admitted area.
- **Symptom.** A firm traded 900, got a limit of 1,000, and traded 900 more.
- **Cause.** Trades were counted only for firms that had had a limit.
- **Fix.** From rules version 5 the ledger sums the other firms' trades by risk group, and a first limit takes those sums over. It counts as a [lower limit](lowered_credit_limit_is_exceeded.md), so the trades of other partitions count too. Cost: two lookups for each side of a trade, and none for other requests. Trades before the finalization needed [another fix](upgrade_day_omits_earlier_trades.md).
- **Test.** `counts_the_earlier_trades_of_the_day_against_a_first_limit` in `lotus-sim`, and `counts_the_trades_before_a_first_limit_for_the_group_and_its_firm_from_rules_version_5` in `lotus-ledger`.

# A first credit limit on the day of the finalization omitted earlier trades

Status: fixed

- **Found by** a review of the fix of [first_credit_limit_ignores_earlier_trades](first_credit_limit_ignores_earlier_trades.md).
- **Symptom.** A firm traded 20, the operator finalized the upgrade, and under a first limit of 25 the firm could still use 25.
- **Cause.** Rules version 4 counts only the firms that have had a limit, and its snapshot cannot gain a field.
- **Fix.** `SetRules(5)` records the partition's report count. The leader sums the day's trades up to that position in background jobs, and logs the sums in parts of 256 scopes. The ledger
  accepts only the next part, so a new leader can continue. Until the last one, a partition neither confirms a first limit to its peers nor accepts their confirmations, so that limit grants nothing.
  Searching before `SetRules(5)` would miss the trades that are in flight. Searching only at a first limit would make the firm wait for the whole search.
- **Cost.** Each leader reads the day's trades once after the finalization. A firm that gets its first limit meanwhile is refused with `InsufficientCredit`.
- **After a cut of the journal** the leader reads the day's archived parts. At first it added nothing then, which the independent test of the fixes found. If the parts are discarded or unreadable,
  it logs a warning, and a first limit grants nothing until the day ends: a partial sum would let the firm trade past it.
- **Limit.** A firm that got its first limit under version 4 keeps the exposure that 0.4.0 has computed.
- **Test.** `counts_the_earlier_trades_of_the_day_against_a_first_limit` in `lotus-sim`, and `confirms_no_first_limit_before_the_trades_that_precede_an_upgrade_are_counted` in `lotus-ledger`.

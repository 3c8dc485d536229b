# A named self-trade group spans a firm's risk groups

Status: not a bug; the rule book requires this cancel

- **Found by:** a review of the fix of [client_cancels_other_clients_orders](client_cancels_other_clients_orders.md).
- **Symptom:** two sponsored clients of one firm both name the self-trade group 7. The incoming order of one is canceled with `SelfTrade` at the other's resting order, which stays.
- **Cause:** a named group is a number within the firm, and nothing says who owns it.
- **The claim that no fix exists.** In the first run, the two risk groups are unrelated clients that have chosen the same number, and must trade. In the second, they are two desks of one owner, which has given both that number so that they
  never trade with each other. The logins, the orders and the log are the same. The venue decides for the second, because a canceled order is reported and can be sent again, and a trade is final.
  Clients that name no group always trade with each other. Telling the runs apart needs a new field or setting that says whose number it is.
- **Test:** `prevents_a_trade_between_risk_groups_that_name_one_self_trade_group` in `crates/lotus-ledger/src/tests/market_purchases.rs` checks the rule. It replaces an expected failure that asked for the trade.

## Second reading

Verdict: refuted, because only one of the runs has a promise.

- The rule book of 0.4.0 says that self-trade prevention "applies when an incoming order reaches a resting order of the same firm, from any session". Its only exception: "Two orders of one firm do trade if they have different `self_trade_group`s, and neither is 0." So the cancel is required in the second run, and nothing requires a trade in the first. The clients get one by naming no group, or different ones.
- If the first run is to be supported, a setting of the firm that scopes the numbers to each risk group separates the runs, and needs no change of protocol 3. That is a feature.

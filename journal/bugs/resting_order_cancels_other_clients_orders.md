# A resting order canceled another sponsored client's incoming orders

- **Found by:** the independent test of the ledger's fixes.
- **Symptom:** risk group 1 rested a bid with the self-trade group 2, and every sale of risk group 2 that reached it was canceled.
- **Cause:** a number that a member had chosen was compared with the default of another client. The fix of [client_cancels_other_clients_orders](client_cancels_other_clients_orders.md) covered only the opposite direction.
- **Fix:** from rules version 5, an incoming order with its risk group's default trades with every other risk group. An order that names another number still does not trade with any order of its
  firm that names the same, because a firm uses that against wash trades across its groups. Only that incoming order is then canceled.
- **Test:** `trades_with_another_risk_groups_order_that_names_its_default_self_trade_group` in `lotus-ledger`.

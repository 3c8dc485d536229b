# Fill-or-kill orders visit all of their firm's waiting orders

- **Found by** the independent test of the ledger area.
- **Symptom.** With 90,000 sell stops and no visible offer, each fill-or-kill purchase of the firm took about 10 ms, free of charge.
- **Cause.** The firm's depth came out empty and was dropped, so each order built it twice.
- **Fix.** A depth counts the firm's waiting orders, and stays while there is one. That starts with rules version 5, because [earlier outcomes](market_purchase_makes_replicas_diverge.md) depend on which depths are stored.
- **Test.** `visits_the_waiting_orders_of_a_firm_for_only_one_of_its_fill_or_kill_orders`: 23,996 reductions before, and under 2,000 now.

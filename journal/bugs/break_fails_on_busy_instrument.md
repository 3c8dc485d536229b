# A trade could not be broken while its instrument kept trading

- **Found by:** the design of breaks, as a known cost (`live-market-operations.md`).
- **Symptom:** `break-trade` gave up after 200 attempts, and asked for a halt.
- **Cause:** any event between the replay and the commit voided the command.
- **Fix:** an outdated attempt makes the ledger record, for 10 s, the instrument's last trade and the last 1,024 changes
  of the two parties' orders. The next attempt's replay ends within that recording, which completes it. Refusing the
  instrument's orders meanwhile was rejected, because it costs availability. It costs one branch per command, and
  snapshot state of format 3.
- **Test:** `breaks_a_trade_once_although_its_order_is_replaced_and_trades_before_every_attempt` in `lotus-partition`.

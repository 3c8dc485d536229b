# `admin orders --json` had display text in `price`

Status: fixed

- **Found by** the independent test of the clients.
- **Symptom.** A stop order had the price `100.50 stop 101.00`, and no order had a time in force.
- **Cause.** One field served the table and the JSON.
- **Fix.** The command prints a decimal or null, with `stop_price` and `time_in_force`. The admin API keeps the text in `price` for the commands of 0.4.0, and a node of that release still gives only the text.
- **Test.** `lists_the_prices_of_stop_and_auction_orders_as_decimals_in_json`.

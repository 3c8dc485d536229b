# Wrong clocks can move a transition if all running nodes restart while others are down

Status: fixed

- **Found by:** the fix of [`fast_clocks_end_day_after_restart`](fast_clocks_end_day_after_restart.md), whose remainder this is.
- **Symptom:** three of six nodes restart, two of them with slow clocks, and trade after the close. If all running nodes have equally fast
  clocks, as three of seven can, they end the day early.
- **Cause:** the wrong clocks are a minority of the cluster's, but a majority of those that the nodes can know.
- **Fix:** a partition follows its schedule only while a majority of all members' clocks shows the stage, and otherwise refuses requests.
  An operator's phase overrides that. See [issued trading days](../issued-trading-days.md).
- **Test:** `neither_ends_the_day_nor_trades_until_most_clocks_agree_after_a_restart` in `lotus-sim`, and
  `brackets_the_true_time_whenever_the_wrong_clocks_are_a_minority` in `lotus-transport`.

# `trace` printed the part of an order after a lost gap first

- **Found by:** the independent test of the fixes of trading days.
- **Cause:** the orders that rest at the start of a replay sort before all others, and so did those that rest after a gap.
- **Fix:** traces sort first by the number of gaps before them.
- **Test:** `traces_the_orders_before_a_lost_gap` in `lotus-partition`. It had expected the wrong order.

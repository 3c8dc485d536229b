# After an accepted loss, `trace` denied the orders before the gap

- **Found by:** a lead of the independent test of recovery, and by the independent test of the operator's tools.
- **Symptom:** the retained journal was said to have no such order, although every replica held its entries.
- **Cause:** the search replayed only the range that reaches the last entry.
- **Fix:** it also replays the earlier ranges of the searched days. An order that is open at a gap gets the new state `unknown`. If it
  rests after the gap, that is a second trace, because its id may have been reused within the gap.
- **Test:** `traces_the_orders_before_a_lost_gap` in `lotus-partition`.

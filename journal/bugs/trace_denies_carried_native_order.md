# trace denied an older native order that was open

- **Found by:** the independent test of the tools area.
- **Symptom:** a trace by `OrderID` found no order that had rested over two ends of day.
- **Cause:** only a FIX label gave a carried order its entry sequence.
- **Fix:** an order without a label matches by its reference. If such an order may have lost that reference, the search
  starts on earlier days, as far as they are retained.
- **Test:** `traces_a_carried_native_order_by_its_venue_id` in `lotus-partition`.

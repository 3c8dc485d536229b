# A trace on a backfilling replica denied a filled order

- **Found by** the independent test of the storage area, and of the rules area as trace_denies_order_during_backfill.
- **Symptom.** `admin trace` said that the journal had no such order, or omitted its first reports.
- **Cause.** The replay silently started at the first snapshot after the gap.
- **Fix.** A start that is late for another reason than retention fails, and the command asks the next replica.
- **Test.** `fails_a_trace_whose_first_day_is_in_a_gap` in `lotus-partition`.

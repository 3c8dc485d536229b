# The first day expired orders of the next date

- **Found by:** the independent test of the rules area.
- **Symptom:** without a schedule, the end of day 1 expired good-till-date orders of the date after its opening.
- **Cause:** day 1 has no opening command, so it took its date from its first good-till-date order.
- **Fix:** the start of rules version 5 records the date. An upgraded venue that is still in such a day does not know when it opened, and takes the previous date: its orders of today then last until
  midnight UTC instead of that day's end, which their date allows. That has [a fix of its own](upgraded_first_day_keeps_dated_orders.md).
- **Test:** `expires_no_order_of_a_later_date_than_that_on_which_the_first_day_opened` in `lotus-ledger`.

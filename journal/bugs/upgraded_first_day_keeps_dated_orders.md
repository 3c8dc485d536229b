# The first day of an upgraded venue keeps the orders of its date

Status: fixed unless retention has removed the start of the log

- **Found by:** a review of the fix of [first_day_expires_next_dates_orders](first_day_expires_next_dates_orders.md).
- **Symptom:** a venue without a schedule finalizes the upgrade in its first day, before any good-till-date order. Orders with today's date then survive `end-day`, and expire at midnight UTC. None trades after its date.
- **Cause:** that day has no opening command, and a snapshot of version 4 has no time of the log's start. The ledger had to choose between today and an earlier date, and chose the one that expires no order too early.
- **Fix:** the leader reads the date of the log's first entry and logs it, with the mechanism of [the earlier trades](upgrade_day_omits_earlier_trades.md). An end of the day waits for that command.
  Taking today would expire orders too early in a day that has opened yesterday. The ledger cannot take the date from its first entry, because a replica that starts from a snapshot has not seen that.
- **What remains:** if the leader's archive lacks the first entry, as after a cut of the journal and its expiry, the day keeps the earlier date. Waiting for a repair could keep the day from ending.
  A retained entry of today does not show that the removed ones were of today too, and guessing so would expire orders a day early. An archive directory may have the entry, but reading it can hang the end of the day, so that was not built.
  `known_issue_upgraded_first_day_keeps_dated_orders` in `lotus-sim` is expected to fail.
- **Test:** `expires_the_orders_of_an_upgraded_first_day_at_its_end` in `lotus-sim`, and `ends_an_upgraded_first_day_with_the_date_that_its_leader_logs` in `lotus-ledger`.

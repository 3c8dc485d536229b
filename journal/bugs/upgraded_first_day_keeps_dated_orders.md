# The first day of an upgraded venue keeps the orders of its date

Status: open

- **Found by:** a review of the fix of [first_day_expires_next_dates_orders](first_day_expires_next_dates_orders.md).
- **Symptom:** a venue without a schedule finalizes the upgrade in its first day, before any good-till-date order. Orders with today's date then survive `end-day`, and expire at midnight UTC. None trades after its date.
- **Cause:** that day has no opening command, and a snapshot of version 4 has no time of the log's start. `record_first_opening` must choose between today and an earlier date, and chooses the one that expires no order too early.
- **Fix:** none yet. Taking today would expire orders too early in a day that has opened yesterday, which was the earlier bug. The ledger cannot take the date from its first entry, because a replica that starts from a
  snapshot has not seen that. The leader could read it from the archive and log it, unless a cut of the journal has removed it.
- **Test:** `known_issue_upgraded_first_day_keeps_dated_orders` in `crates/lotus-ledger/src/tests/order_lifetimes.rs`, which is expected to fail.

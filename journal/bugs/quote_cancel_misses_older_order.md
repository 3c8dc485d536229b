# A quote cancel missed an order that release 0.3.0 had stored with a reserved id

- **Found by** reading, and then reproduced.
- **Symptom.** After the upgrade, a quote cancel, a halt and a trigger left an order with the id of a quote in the book. A mass quote amended it with its old terms, so the "quote" could trade on entry or outlive the day.
- **Cause.** Withdrawals visit only the books in which a mass quote has entered an order.
- **Fix.** The rules of version 4 adopt such orders as quotes. An entry cancels one that lacks a quote's terms, with a report, and enters a new quote. Canceling them at the upgrade would have removed orders that nobody asked to remove.
- **Cost.** Loading a snapshot of an older version passes over its orders once more. The upgrade itself scans nothing.
- **Test.** `tests::adopted_quotes` in `lotus-ledger`.

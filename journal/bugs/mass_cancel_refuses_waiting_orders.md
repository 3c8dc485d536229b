# A large mass cancel refused other firms' stops and auction-only orders

Status: fixed

- **Found by** the independent test of the controls area, by reading.
- **Symptom.** Such an order got `Overloaded` if its limit price reached a selected order.
- **Cause.** The check treated it as an order that trades on entry.
- **Fix.** From rules version 5 it is accepted. The order that would trigger it, and the uncross, already wait for the job.
- **Test.** `accepts_a_waiting_order_whose_price_reaches_a_selected_order` in `lotus-ledger`.

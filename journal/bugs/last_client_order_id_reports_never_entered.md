# An order's last ClOrdID was answered as never entered

- **Found by:** the independent test of the fix area.
- **Symptom:** a status request for the `ClOrdID` of the replace or cancel that ended an order got 39=8.
- **Cause:** only the book's id of the order was recorded.
- **Fix:** the request's id is recorded too, unless a live order has it. A session's entries doubled to 256, so that it
  keeps as many orders; the partition's bound is unchanged. It is a rule of format 3; earlier logs replay unchanged.
- **Test:** `finds_a_finished_order_by_the_name_of_the_request_that_ended_it` in `lotus-ledger`. It runs under the rules
  of both formats, and asserts the defect for format 2.

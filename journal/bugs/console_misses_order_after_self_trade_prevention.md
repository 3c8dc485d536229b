# The console cannot follow an order that has canceled a resting one

Status: fixed

- **Found by** the independent test of the fix of [replace_defeats_operator_cancel](replace_defeats_operator_cancel.md).
- **Symptom.** An order cancels a resting one by self-trade prevention, rests, is listed, and is replaced once. The console then cancels nothing, and says that it has ended or has changed too often. A new listing works.
  Of 522 random cancels none removed another order, and 3 missed for this reason.
- **Cause.** The search of the traces assumed that an order rests with the event after its last report, but the other order's cancel takes a sequence number in between.
- **Fix.** No trace is interpreted any more. A listing states its log index. After a miss, a replica replays its log from that index, where the id names exactly one order, and follows that order's reports.
- **Cost.** The search takes as long as a listing, plus a replay of the partition's log since the listing. It fails, and asks for a new listing, if retention has removed that index.
- **Test.** `cancels_a_listed_order_that_has_canceled_a_resting_one_and_keeps_changing` in `lotus-partition`.

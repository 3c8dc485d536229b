# A stop or an auction order is canceled although its firm has unused credit

Status: open, and no fix exists

- **Found by** the independent test of the admitted area, as a part of [credit_cancels_covered_order](credit_cancels_covered_order.md).
- **Symptom.** A firm has an unused limit of 200 in two partitions. Its stop sale of 10 at 5 is triggered while the best bid is 11, and is canceled with `CreditLimit`. A sale in an uncross can have the same outcome.
- **Cause.** Such an order can trade above the value at which it was accepted. The difference must fit the partition's own part, here 100.
- **Proof.** In run A the firm has no other order. In run B the other partition has just accepted one worth 100, which its part covers, and no message about it has arrived.
  The stop's partition has the same log and messages in both. It must activate the stop in A, and must not in B, where the trade would take the exposure to 210. The rule book lets it do neither later:
  a stop is activated before any other request, and an auction ends on time.
  - Waiting for an answer would stop the instrument for every firm, for as long as a peer is silent.
  - Collecting credit in advance needs a highest price, which a sale does not have. Collecting all of it only moves the cancel to a second partition with such an order.
- **Test.** `known_issue_credit_cancels_covered_stop` in `lotus-ledger`, which is expected to fail.

## Second reading

Verdict: holds.

- Trading only the part that the partition's credit covers is safe in B, but still cancels a covered remainder in A. A price band bounds a sale only until the reference price moves.

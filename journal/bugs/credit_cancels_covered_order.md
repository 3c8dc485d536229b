# A quote is rejected although its firm has unused credit

- **Found by** the independent test of the admitted area.
- **Symptom.** A firm with an unused limit of 12,000 on 12 partitions quotes a bid worth 2,000, and gets `TradedNotionalLimit`. A triggered stop or an auction order is canceled with `CreditLimit` in the same case.
- **Cause.** A side, a stop or an uncross is decided within one command, and cannot wait for a transfer. Protocol 3 has no retryable reason for a side.
- **Fix.** From rules version 5 such a side has the reason `InsufficientCredit`, like the refusal of an order, and the next attempt [has the credit](mass_quote_gets_credit_slowly.md).
  The protocol sends it as `TradedNotionalLimit` with the appended `is_retryable`, so earlier programs see no change. FIX keeps 368=3 and names it in 58.
  It is a last variant of `RejectReason` and no field, so replays between nodes and the recorded output keep their encoding. These were rejected:
  - Refusing the whole mass quote with `InsufficientCredit` leaves the old quotes in the book, and a firm near its limit could not move them.
  - A new `RejectReason` must not be sent to programs of protocol 3.
  - The leader could refuse a mass quote once, until a round of requests has shown what credit exists. The maker's old quotes in up to 256 instruments would then rest for two more commits, at prices that it has
    tried to change. A rejected side is removed at once, which costs it less.
- **Stops and auction orders** are [still canceled](credit_cancels_covered_stop.md).
- **Test.** `marks_the_rejection_of_a_quote_that_a_transfer_can_cover_from_rules_version_5` in `lotus-ledger`, the round trip in `lotus-protocol`, and `rejects_a_side_within_the_credit_limit_only_as_retryable_and_then_accepts_it` on real processes. The checker allows the new reason only for such a side. It also allows the old one there, because a journal lacks the peers' trades.
  They replace a script that accepted no rejection of a side at all, which only a refusal of the whole mass quote could have passed.

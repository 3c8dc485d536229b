# A quote is rejected although its firm has unused credit

- **Found by** the independent test of the admitted area.
- **Symptom.** A firm with an unused limit of 12,000 on 12 partitions quotes a bid worth 2,000, and gets `TradedNotionalLimit`. A triggered stop or an auction order is canceled with `CreditLimit` in the same case.
- **Cause.** A side, a stop or an uncross is decided within one command, and cannot wait for a transfer. Protocol 3 has no retryable reason for a side.
- **Fix.** Open. The next attempt of a mass quote [now has the credit](mass_quote_gets_credit_slowly.md). These were considered, and none was built:
  - Refusing the whole mass quote with `InsufficientCredit` leaves the old quotes in the book, and a firm near its limit could not move them.
  - A new `RejectReason` must not be sent to programs of protocol 3.
  - A flag that is appended to `QuoteRejected` is compatible, and is the remaining option for quotes. It needs both libraries, FIX and the recorded output to carry it, and does not help stops or auctions.
  - The leader could refuse a mass quote once, until a round of requests has shown what credit exists. The maker's old quotes in up to 256 instruments would then rest for two more commits, at prices that it has
    tried to change. A rejected side is removed at once, which costs it less.
- **Test.** `tests/known-issues/admitted/credit_cancels_covered_order.py`, which is expected to fail.

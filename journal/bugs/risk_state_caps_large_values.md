# `RiskState` caps large values

- **Found by** the independent test of the sizes area.
- **Symptom.** Under a credit limit of 10^16, an open value of 2.4 x 10^15 was reported as 1844674407370955.1615.
- **Cause.** The fields are 64-bit prices, and the limit had no maximum.
- **Fix.** `RiskState` has three appended 128-bit fields with the excess of each value, so earlier programs still read the capped one. New limits must still fit 64 bits, for those programs.
  `postcard` encodes a small `u128` like a `u64`, so replays between nodes and the recorded output keep their encoding. Until rules version 5 the ledger caps the values, because 0.4.0 could not decode them.
  Three plain `u128` would have made every `ReportKind` 96 bytes instead of 88. The struct is packed instead, with 120 bits for each exposure, which is 1.3 million orders of the highest price and quantity.
- **Not changed.** [The feed's auction quantities](feed_caps_auction_quantities.md) stop at 2^64 - 1, which takes 18,447 orders of 10^15 shares in one auction.
- **Test.** `reports_an_open_value_of_more_than_64_bits` in `lotus-ledger`, and the round trips in `lotus-protocol` and the Python package.

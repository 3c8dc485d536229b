# An indicative price counts offers that the uncross cancels

Status: open

- **Found by:** the independent test with a record of clients' requests. Release 0.2.0 has it too.
- **Symptom:** the feed indicated 199,000 at 101, and the unchanged book uncrossed 1,000 at 109.
- **Cause:** only the uncross applies `max_order_notional` at the auction price.
- **Attempt, built and undone:** each indication valued the offers as an uncross does, and chose the price again without each one that would be canceled.
  It matched the uncross on 100,000 random books. The independent test of that fix then found worse bugs:
  - With 60,000 such offers, the partition refused 25% of another instrument's orders throughout the auction, and with 180,000 it refused 99%.
  - A replay repeats every search, so a restart after a 25 s auction took 12.4 s instead of 1.8 s.
  - The uncross checks the collar before each cancel. The indication did not, and showed a price for an auction that was then extended.
- **What a fix needs:** the offers indexed by the highest price that their limit allows, so that an indication visits none of them. That is untried.
- **Test:** `known_issue_imbalance_counts_canceled_offer` in `lotus-ledger`, which is expected to fail.

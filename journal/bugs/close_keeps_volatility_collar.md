# A close that took over a volatility auction traded outside its widest collar

- **Found by:** the independent test of the core.
- **Symptom:** a closing cross at 38% from the reference price.
- **Cause:** the book widened the collar by its own phase, also for a close. The [earlier fix](close_keeps_widened_collar.md) limited
  only the count of extensions.
- **Fix:** since format 3, a close adds no `volatility_band`. The checker has the same rule.
- **Test:** `closes_a_volatility_auction_within_the_collar_of_a_close` in `lotus-ledger`.

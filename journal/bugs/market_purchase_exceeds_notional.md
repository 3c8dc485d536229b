# A market purchase exceeded max_order_notional

- **Found by:** the independent test of the rules area.
- **Symptom:** a purchase with cancel-resting traded 21,000,000 under a limit of 20,000,000.
- **Cause:** the check counted the firm's own offers, which matching cancels.
- **Fix:** it subtracts the firm's depth, as the fill-or-kill check does. The depth is built only if an offer above the
  allowed price is within reach. It is a rule of format 3; earlier logs replay unchanged.
- **Test:** `values_a_market_purchase_without_the_offers_that_it_cancels` in `lotus-ledger`. It runs under the rules of
  both formats, and asserts the defect for format 2.

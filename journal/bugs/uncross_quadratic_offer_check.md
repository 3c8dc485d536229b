# One uncross took quadratic time

- **Found by:** the independent test of the rules area.
- **Symptom:** a constructed book delayed another instrument's cancel by 26 to 38 s.
- **Cause:** each canceled offer could raise the price, which started another pass over all offers.
- **Fix:** each offer is valued once, into a heap by the highest price that it allows. The cancel now waits 0.2 s.
  Offers are canceled in that order instead of by priority. It is a rule of format 3; earlier logs replay unchanged.
- **Test:** `values_each_offer_once_although_each_cancel_raises_the_auction_price` in `lotus-ledger`, which compares the
  work of both formats.

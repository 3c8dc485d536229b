# ITCH announced a listing in a closed market as trading

- **Found by:** the independent test of the admitted area.
- **Symptom:** the state was `T`, and `H` 2 ms later.
- **Cause:** a new book is continuous, and a later command gave it the market's phase.
- **Fix:** the listing announces and enters that phase itself. It is a rule of format 3; earlier logs replay unchanged.
- **Test:** `announces_a_listing_in_a_closed_market_only_as_halted` in `lotus-ledger`. It runs under the rules of both
  formats, and asserts the defect for format 2.

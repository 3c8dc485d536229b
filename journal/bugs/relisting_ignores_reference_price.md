# An instrument that is listed again ignores its reference price

Status: fixed

- **Symptom:** after a trade at 100 and a new listing with `--reference-price 10`, `instruments` showed 10, and the band stayed around 100.
- **Cause:** a listing's price applied only before the first trade.
- **Fix:** from rules version 4 it also applies to a delisted instrument. Without the option, the command drops the first listing's price, which
  would be stale. For a listed instrument that has traded, it says that the option does not move the controls.
- **Test:** `centers_the_price_band_on_the_price_of_a_new_listing_only_if_it_gives_one` in `crates/lotus/tests/members/live_market.rs`.

# A listing after a restore reused trade ids

- **Found by:** the independent tests of the operations area and, as `relisted_instrument_reuses_sequence`, the feed
  area.
- **Symptom:** an instrument whose listing was lost started again at sequence 1.
- **Cause:** a generation renumbered only the existing books.
- **Fix:** a new book starts at the current generation's number, and both libraries' books accept that. The venue cannot
  tell a lost listing from a new one, so this holds for every listing after a restore. A book of an earlier library can
  reject that first message as a gap, and then needs a snapshot. It is a rule of format 3; earlier logs replay
  unchanged.
- **Test:** `numbers_a_new_listing_from_the_current_generation` in `lotus-ledger`, and
  `starts_an_instrument_that_is_listed_in_a_generation` in both libraries.

# A refused login epoch stayed in the saved position

- **Found by:** the independent test of the connectors.
- **Symptom:** after one start with a clock 30 days ahead, the saved position got `InvalidEpoch` for 29 days.
- **Cause:** both libraries stored the epoch of every attempt in the position.
- **Fix:** the position has the epoch of the last accepted login. If an unanswered attempt has attached with a higher one, the next process adopts that from `Superseded`.
- **Test:** `saves_no_epoch_that_the_venue_has_refused` in `lotus-client`, and its namesake in `python/tests`.

# A shorter imbalance_interval took effect late

- **Found by:** the independent test of the rules area.
- **Symptom:** no indicative price followed for the rest of the old interval.
- **Cause:** the next time was not recomputed.
- **Fix:** a change of the settings limits it to the new interval.
- **Test:** `publishes_indicative_prices_at_a_shortened_interval_at_once` in `lotus-sim`.

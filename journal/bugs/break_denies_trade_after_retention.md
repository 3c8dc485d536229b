# A trade in an expired part of the day could not be broken

- **Found by:** the independent test of the admitted area.
- **Symptom:** after two cuts with `retained_days = 1`, `break-trade` denied a trade of the current day.
- **Cause:** the search read only the data directory.
- **Fix:** it continues in the archived parts of the day, by any node. A part counts only if it ends with the first
  entry of the next, which excludes copies of a lost history. If no such copy exists, the command says that the part has
  expired.
- **Test:** `finds_an_expired_trade_only_in_an_archived_part_of_the_same_history` in `lotus-partition`.

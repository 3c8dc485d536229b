# The pieces of a discarded history stayed beside the new day

- **Found by:** the independent test of the operator's tools, from reading.
- **Symptom:** after a fork, `incomplete-day-N*` kept entries that were discarded. Exports read such directories for later breaks.
- **Cause:** the search for superseded copies covered only `day-N*`.
- **Fix:** it covers the pieces too, by the same rule. A piece that the new history shares stays.
- **Test:** `supersedes_only_the_discarded_pieces_of_an_incomplete_day` in `lotus-partition`.

# The console did not find a `ClOrdID` with trailing spaces

- **Found by:** the independent test of the connectors, as a lead.
- **Symptom:** an open order gave "0 of 0 open orders" and no trace.
- **Cause:** the page trimmed the id.
- **Fix:** it searches the id as typed, and the trimmed one only if that finds nothing. Cost: a padded id can take two searches.
- **Test:** `browser_logs_in_to_a_node_and_operates_the_cluster` in `crates/lotus/tests/members/console.rs`.

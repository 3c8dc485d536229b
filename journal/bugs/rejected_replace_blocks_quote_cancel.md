# A rejected replace to a quote's id blocked the cancel of that quote

- **Found by:** the independent test of the logins area.
- **Symptom:** After a replace was rejected with `ReservedOrderId`, each later connection's cancel of the live quote was refused with `Overloaded`.
- **Cause:** The ledger kept the reserved id as an alias. Only `Accepted` or `Replaced` ends one, and a quote has neither.
- **Fix:** A replace that names a quote's id, as the old or the new one, leaves no alias.
- **Test:** `keeps_no_alias_of_a_replace_that_names_the_id_of_a_quote` in `crates/lotus-ledger/src/tests/format_3.rs`.

# The trade file of a cut day failed once a part of the next day had been removed

- **Found by:** the independent test of the operator's runbook.
- **Symptom:** `trade-file` said that the last ended day was no longer retained, although all its parts were archived.
- **Cause:** archived parts count only if a chain of copies links them to the retained history, but only the copies of the requested day were opened.
- **Fix:** the copies of the later removed days complete the chain. They are not replayed.
- **Cost:** each search in archived parts loads one more snapshot.
- **Test:** `finds_the_trades_of_a_cut_day_after_later_periods_have_been_removed` in `crates/lotus-partition/src/history/archiving_tests.rs`.

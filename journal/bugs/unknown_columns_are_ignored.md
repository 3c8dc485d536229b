# A misspelled column has no effect

- **Found by:** a review of the known issues of 0.4.0.
- **Symptom:** An instruments file with `ref_price` is accepted without its prices, and only [a warning](table_columns_are_ignored_silently.md) says so.
- **Cause:** The reader skips unknown columns, because exports of a security master have many.
- **Fix:** Open, and not attempted. Refusing a name that abbreviates a missing optional column would do, but only in `init`, `up` and `apply-files`: nodes and restores must still read the files that exist.
- **Test:** `known_issue_unknown_columns_are_ignored`, which is expected to fail.

# A misspelled column has no effect

- **Found by:** a review of the known issues of 0.4.0.
- **Symptom:** An instruments file with `ref_price` is accepted without its prices, and only [a warning](table_columns_are_ignored_silently.md) says so.
- **Cause:** The reader skips unknown columns, because exports of a security master have many.
- **Fix:** `init`, `up` and `apply-files` refuse an unknown column that is a missing optional one with about one typing error in five letters, or shortened to at least half. Adding the real column, even empty, ends the ambiguity. Nodes and restores still read the files that exist. Other unknown columns keep their warning: refusing all would reject ordinary exports. The cost is an upgrade step for a file with such a column.
- **Test:** `refuses_a_misspelled_optional_column_in_a_new_file`, `refuses_only_columns_that_resemble_a_missing_optional_one`. They replace the expected-failure test, which called the reader that nodes use.

# Unknown columns of a CSV file are ignored silently

Status: fixed

- **Symptom.** An instruments file with `ref_price` or `price_band` was accepted, and those values had no effect.
- **Cause.** The reader skips columns that it does not know, because spreadsheets have notes.
- **Fix.** `up`, `init`, `apply-files`, `bench --script` and a node's first start name them, and list the columns that have an effect. Refusing them would reject
  ordinary exports of a security master, and guessing what a name means could set a wrong price band.
- **Tests.** `names_the_ignored_columns_of_every_file`.

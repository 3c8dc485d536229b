# `--json` prints numbers that parsers round, and omits fields

Status: fixed

- **Symptom.** `drop-copy --json` gave a FIX order's id and each time as a number above 2^53, so JavaScript read another id. The order's options were missing.
- **Cause.** The fields were listed by hand, as plain 64-bit numbers.
- **Fix.** Ids and times are always strings, so their type does not depend on the value. Every result also passes one formatter that quotes any other integer
  from 2^53, such as a quantity under `extended_range`. Making all integers strings would break every script for values that hardly occur.
  The patterns over a report name all its fields, so the compiler demands a new one. The bench report and `export-reference` keep their formats.
- **Tests.** `prints_every_field_of_a_drop_copy_as_json_without_large_numbers`, `quotes_only_the_integers_that_a_double_cannot_identify`.

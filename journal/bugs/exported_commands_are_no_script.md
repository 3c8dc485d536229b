# Exported commands were not a valid script

**Found by.** The independent test of the operations area.

**Symptom.** `lotus bench --script` refused the output of `journal export --kind commands`.

**Cause.** The export has Unix times, one partition after another, and protection requests. The reader accepted none of
these.

**Fix.** The export's format is an interface, so the reader changed. It recognizes an export by its `sequence` column,
sorts it by time, counts from the first row, and skips the requests whose effects have their own `cancel` rows.

**Test.** `runs_exported_commands_as_a_script_with_the_same_trades` in `crates/lotus/tests/members/storage/copies.rs`.

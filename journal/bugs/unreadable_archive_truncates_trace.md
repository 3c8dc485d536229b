# `trace` omitted fills without a warning when the archive directory was missing

- **Found by:** the independent test of recovery.
- **Symptom:** after a cut, with the archive directory renamed, a trace lacked a fill and printed no warning.
- **Cause:** the search continued with the retained history if it found no readable copy of a removed part.
- **Fix:** the search fails unless the copies reach the start of the day. The command then tries the other replicas, and finally warns and
  searches the data directories. The search of a trade break already refused. Cost: while one part is missing, the command searches no
  archived part, and the console reports the error.
- **Test:** `warns_of_an_incomplete_trace_while_the_archive_directory_is_missing` in `crates/lotus/tests/members/storage/mod.rs`.

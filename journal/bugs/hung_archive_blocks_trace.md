# A hung archive directory made `trace` fail for an order in the data directories

**Found by.** The independent test of the storage area.

**Symptom.** Once a part of the day had been removed, the trace of a new order timed out.

**Cause.** Every trace first read the archived parts.

**Fix.** If that search fails, the command searches only the data directories, and warns that the result may be incomplete.
Searching those first was rejected, because an id can also name an earlier order. Cost: the answer comes after `--timeout` at each
replica. The console still reports the error.

**Test.** `traces_an_order_of_the_retained_history_while_the_archive_directory_hangs` in
`crates/lotus/tests/members/storage/mod.rs`.

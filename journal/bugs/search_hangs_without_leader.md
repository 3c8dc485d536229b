# A search waited 60 s for a partition without a leader

**Found by.** The independent test of the console area.

**Symptom.** With two nodes killed, the page showed "Searching…" for a minute.

**Cause.** One timeout covered both the wait for a replica and its replay, which can be long.

**Fix.** They are separate. The console waits 3 s for a replica, and then names the partition. Commands still wait for
their `--timeout`.

**Test.** `ends_a_search_of_a_partition_without_a_leader` in `crates/lotus/tests/members/console_api.rs`.

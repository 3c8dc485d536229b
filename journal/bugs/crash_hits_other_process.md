# The console crashed another process of the same name

**Found by.** The independent test of the console area.

**Symptom.** Crash on the first `session` row ended the last session.

**Cause.** The action sent only the name, which selects the newest such process.

**Fix.** It also sends the keys of the path through the supervision tree.

**Test.** `crashes_the_selected_one_of_two_processes_with_the_same_name` in `crates/lotus/tests/members/console_api.rs`.

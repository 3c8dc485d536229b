# `lotus order` exited with "not sent" after its request took effect

**Found by.** The independent test of the clients area.

**Symptom.** With unwritable output, `mass-cancel` and `kill-switch` exited with 1, and `new` with 101.

**Cause.** A failed write was returned as the command's error, and `eprintln!` panics.

**Fix.** Outcomes and diagnostics are printed without affecting the status. Any error of a request to all partitions gives 5,
because some may have received it.

**Test.** `exits_with_the_outcome_when_no_output_can_be_written` in `crates/lotus/tests/members/commands.rs`.

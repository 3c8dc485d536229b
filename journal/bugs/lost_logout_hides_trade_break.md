# A version 1 session whose connection failed around a break was not told in its replay

**Found by.** The independent test of the storage area.

**Symptom.** The live `Logout` went into a dead socket, and the replay had only the placeholder.

**Cause.** The live logout used up the replay's one logout.

**Fix.** It no longer does. Cost: a client that always replays from one number is logged out once more.

**Test.** `logs_out_version_1_at_a_live_break_and_logs_its_replays_once` in
`crates/lotus/tests/members/quickfix/broken_trades.rs`.

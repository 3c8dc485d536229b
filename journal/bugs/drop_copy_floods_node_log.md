# A drop copy could flood the log of a node

**Found by.** The independent test of the access area.

**Symptom.** A version 1 connection that repeated `Subscribe` over broken trades wrote up to 4.7 MB of log a second.

**Cause.** Each delivery of a placeholder logged a warning.

**Fix.** A node warns once for each trade and session, and once for each trade and firm's drop copies. The order port shares that
code.

**Test.** `logs_out_version_1_at_a_live_break_and_logs_its_replays_once` in
`crates/lotus/tests/members/quickfix/broken_trades.rs`.

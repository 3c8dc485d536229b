# A version 1 client missed a break that happened while it reconnected

**Found by.** A review of the fix of `break_missing_from_version_1`.

**Symptom.** The first break logged the client out. A second one before its next login arrived only as a placeholder.

**Cause.** The logout that names the trade was sent only for live messages.

**Fix.** A replay sends it too, once per node, login, kind of stream and trade. A client that resumes never meets a break twice.
One that always starts at one number is logged out once per break and node, and then stays. Programs that share a login share
that notice. Cost: those reconnections, again after a node's restart.

**Test.** `names_each_break_of_a_replay_to_version_1_once_with_few_logouts` in
`crates/lotus/tests/members/quickfix/broken_trades.rs`.

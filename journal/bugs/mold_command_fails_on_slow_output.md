# `lotus feed --transport mold` failed when its output blocked

**Found by.** The independent test of the feed area.

**Symptom.** After a pause of its reader, it claimed that no node answered its re-requests.

**Cause.** A gap's age included the time in which the caller did not poll. So did the timeout for a channel's start.

**Fix.** A stall is the sum of the timeouts of unanswered re-requests. The start timeout counts only the time spent polling.

**Test.** `reports_a_stall_after_unanswered_requests_and_not_after_a_pause_of_the_caller` in
`crates/lotus-client/tests/client/stream.rs`.

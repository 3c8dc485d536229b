# `lotus order` failed after a client with higher request ids

**Found by.** The independent test of the clients area.

**Symptom.** Valid cancels were rejected with `DuplicateRequestId` and status 3.

**Cause.** `Client::submit` retried at once, but the highest id comes only with `ReplayComplete`, after the replay.

**Fix.** The first attempt still goes at once, and the retry waits for the partition's `ReplayComplete`. An order whose
lifetime ends first is `Refused`, which the command repeats after the replay.

**Test.** `submits_again_only_after_the_replay_has_revealed_the_highest_request_id` in
`crates/lotus-client/tests/client/sockets.rs`.

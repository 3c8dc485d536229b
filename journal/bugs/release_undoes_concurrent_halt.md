# A release undoes a halt that was started after it

Status: fixed

- **Found by** a review of the limits in [the design of releases](../operator-command-order.md).
- **Symptom.** `halt --all` starts and succeeds while the first request of an earlier `resume --all` is delayed. The venue then reopens. By reading, a kill switch is released in the same way, and two concurrent phases can each win in some partitions, which fails both commands.
- **Cause.** A release removes the restrictions whose ids it has read, so it starts only when that read returns. The read may take 2 s.
- **Fix.** Each node remembers when it first received its last 256 commands, and the read also asks for their ages. A command has provably arrived before the release started if its age is at least
  the time that the release has run when the answer arrives. The release drops the ids that some node has received and none proves earlier, and then fails as superseded.
  Only durations are compared, each on one monotonic clock, and a delay can only cause a refusal. An age within the read's round trip decides nothing, so that read is repeated, up to 16 times.
  - Ordering by the operators' clocks was tried in 0.3.0, where a fast clock let a release undo a kill switch. A number from the control group would make a kill switch depend on its quorum.
  - An id that no answering node has received directly counts as earlier. That takes nodes of 0.4.0, or the failure of every node that the halt has reached, within the read.
- **Cost.** One more request to each node for `resume`, `kill-switch release`, `phase`, `end-day` and `reference-price`.
- **Test.** `keeps_a_restriction_that_is_made_while_the_first_read_of_a_release_is_delayed` in `crates/lotus/tests/members/concurrent_commands.rs`.

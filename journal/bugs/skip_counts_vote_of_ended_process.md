# A skip record counted the vote of a process that had ended

- **Found by** a review of [the wait for a missing replica](panic_waits_for_missing_replica.md), and reproduced in the cluster simulation.
- **Symptom.** The leader skipped a command although a voter was down. Had that voter meanwhile run with a binary without the defect, it would have published the command's output, which the skip then revokes.
- **Cause.** The leader kept each vote until all had arrived, however long that took.
- **Fix.** It discards a vote when the link to the voter changes. Voters repeat their votes every 20 ms. Cost: the skip also waits for a replica that fails after its vote.
- **Test.** `skips_no_command_with_the_vote_of_a_process_that_has_ended` in `lotus-sim`.

# A crashed process did not rejoin if the third replica had caught up during its absence

- **Found by:** the independent test of the core. Release 0.4.0 has it too.
- **Symptom:** A lagged, B crashed, and A caught up from C. When C later died and B restarted, the two intact replicas waited for `resume-without`.
- **Cause:** A catch-up [keeps an id](crash_during_peer_catch_up_waits.md) only if that id's process confirms the skipped entries, and B was down.
- **Fix:** From cluster version 5, another holder can confirm it. While some voter is unavailable, a catch-up asks the others in each tick for their ids and their commit position. An id that a chunk overtakes leaves the record, but stays in the process's memory until an answer has the same id and covers every skipped entry.
- **Argument:** A later lineage of B has probed A, which then forgets the id in both places, unless A or B was no member in its round. If B was none, C has stored that demotion and dropped the id. If A was none, the round needed the answer of C, which has voted throughout, and C dropped the id then. A round that reaches C only after its confirmation finds a configuration at least as recent, so any demotion lies beyond the confirmed position, where A sees it or suspends the id again.
- **Rejected:** Learning a missing id from C. A may have answered a later lineage that has yet to probe C. The model finds that as `LearnLineageFromHolder`.
- **Model:** Two further logs, in which one of four voters leaves and joins again, passed once with 15 and 22 million states, and are too slow to keep. The first showed that the model counted a nonvoter's acknowledgement. No log has room for both a lagging holder and a skipping replica, so the check of the holder's position rests on the argument and the group simulation.
- **Second fix:** A still lost the id if its own process ended, or C died, between an overtaking chunk and the next answer. A source now sends its held ids and its own before each chunk of entries, on the same connection. Its commit position covers the chunk, so nothing is suspended.
  That connection can deliver the message late, which the argument allows: it only states what was true at that position. Cost: one small message for each chunk.
- **Tests:** `keeps_the_id_of_an_absent_voter_through_a_crash_at_any_time_of_a_catch_up`, `resumes_with_a_voter_that_has_caught_up_during_its_absence`, and `confirm_through_holders` in `restart_model.rs`.

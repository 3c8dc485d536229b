# A crashed leader did not rejoin beside a replica that was catching up

Status: fixed

- **Found by** the independent test of the consensus area.
- **Symptom.** One standby was catching up, and the other died. The leader crashed, and then waited for the dead one.
- **Cause.** A catch-up dropped every id, because it skips entries, and one of them may demote a voter. Nobody vouched for the leader.
- **Fix.** A catch-up probes the voters at its start and in each tick. It keeps an id while it archives nothing beyond the commit index that the id's process has answered, and both vote at the archive's end. A resumed replica also learns ids before its Recovery has ended.
  - Argument: another lineage starts without this holder's answer only while one of the two is no member. If they vote again at an index that had committed while the id's process ran, that lineage is older than the process, and its promises are in the record. A later demotion lies beyond that index, where the holder either sees it or drops the id.
  - Rejected: comparing the configurations at both ends of the skipped range. A demotion, a move and a promotion within it look like no change, which the model finds as `KeepLineageInCatchUp`.
  - Cost: one probe for each voter and tick during a catch-up. A chunk that overtakes the answer drops the id until the next one arrives. A replica whose machine has rebooted holds no id before it has caught up.
- **Test.** `resumes_after_a_crash_with_a_voter_that_is_catching_up`, and the step `CatchUp` in `restart_model.rs`.

# Both MoldUDP64 lines skipped the messages of an election

- **Found by** the simulator, when an unrelated background job changed its timing.
- **Symptom.** The leader was paused, and both lines omitted the same 12 messages, so every receiver had to request them.
- **Cause.** A sender that is not current skipped its backlog. During an election both standbys are briefly not current, and can publish the first new messages before they report that they are current again.
- **Fix.** A sender that keeps its line keeps its position for up to a second.
- **Test.** `needs_no_rerequest_while_any_one_replica_is_paused` in `lotus-sim` failed on seed 0 with that timing.

# A new ITCH session can get the name of a lost one

Status: open

- **Found by** the design of generations (`history-generations.md`).
- **Symptom.** If a generation starts a multiple of 11 h 6 min 40 s after one that is lost, within half a second, it gets the same name. A receiver's position in the lost session is then served the new history.
- **Cause.** The name has five digits, and a restored cluster knows nothing of the generations after its backup.
- **Fix.** None exists within the released protocols.
  - Restore one backup 100,001 times, and lose each cluster. Two of them have the same five digits, whatever selects them. The later one knows only the backup and the time, so it cannot know that the name is taken. A receiver sends only the name and a sequence number from 1, so its request is the same for both.
  - Each rule therefore has colliding times, and can only choose which. This one has none within 11 hours, and uses 80% of the names, so no rule lowers the probability by more than a fifth.
  - More characters would make released MoldUDP64 receivers drop the packets silently. A counter stored with the backup misses its copies and forced recoveries.
- **Test.** `names_each_generation_apart_and_marks_the_sessions_that_a_fork_truncated` in `lotus-ledger` shows the period: interval 80,007 gets the name 10007. `known_issue_itch_session_name_recurs` is expected to fail.

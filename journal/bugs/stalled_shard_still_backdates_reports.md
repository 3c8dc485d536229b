# Open: `stalled_shard_still_backdates_reports`

- **Found by:** the independent test of the record area.
- **Symptom:** After a stall of one shard's thread, a report's timestamp precedes the sending of its order by the length of the stall.
- **Cause:** A guess. `Sequencer::append_with` in lotus-partition/src/leader/sequencer.rs stamps an entry at its first command, and `Inbox::take_batch` in lotus-runtime/src/channel.rs only limits the age of the current turn. An entry that stays open into the next turn, as when the stall has used up the time of `Class::Flush` in `TurnBudget`, takes the requests that arrived meanwhile.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/record/stalled_shard_still_backdates_reports.py`, which is expected to fail.

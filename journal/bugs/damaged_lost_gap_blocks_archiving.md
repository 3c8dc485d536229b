# A lost gap from damage stopped all archiving and retention

- **Found by:** the independent test of the operator's tools.
- **Symptom:** the survivor of a forced recovery lacked one entries file of day 1. No day was archived or removed from then on.
- **Cause:** a copy starts with a snapshot, and [the fix for lost gaps](accepted_gap_blocks_archiving.md) required one directly after the gap.
  A catch-up leaves that, but damage ends at a file or frame.
- **Fix:** the entries from the gap to the next snapshot are copied without a snapshot, to `unreplayable-day-*`, and the rest of the day from that snapshot.
  If the snapshot is in a later day, the days up to it are split in the same way, and removed together with the first whose end has a state.
  Lost and expired gaps now share this rule, so a replica whose peer removes the day first keeps the same entries.
  - Dropping the unreplayable entries was rejected: every held entry is archived before its removal, and a recovered disk can complete them.
  - If no snapshot follows the gap at all, the days are archived, but none is removed, because the history has nowhere else to start.
- **Test:** `copies_the_entries_between_a_lost_gap_and_the_next_snapshot` in `lotus-partition`.

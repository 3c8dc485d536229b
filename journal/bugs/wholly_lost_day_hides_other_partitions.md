# A gap over a whole day of one partition made that day unreadable for all

- **Found by** the independent test of archived copies.
- **Symptom.** `lotus journal` refused the archived day with "no finished copy", so the intact partitions' trades could not be exported.
- **Cause.** A partition wrote nothing for a day or part inside a lost gap, which a reader cannot tell from a copy that is still to come.
- **Fix.** It writes the empty directory `unreplayable-day-N/lost-partition-P`, which the reader treats like [an unreplayable copy](unreplayable_partition_hides_day.md). `trade-file` of that day still fails, because it promises every partition.
- **Tests.** `copies_the_snapshot_at_the_end_of_a_lost_gap_with_the_entries_after_it` in `lotus-partition`, and `reads_the_intact_partitions_of_a_day_once_beside_the_pieces_of_another` in `lotus`.

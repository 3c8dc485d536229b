# One partition without a replayable entry made an archived day unreadable

- **Found by** the review of [an earlier fix](damaged_lost_gap_blocks_archiving.md).
- **Symptom.** `lotus journal` refused `day-N` with "no finished copy" if one partition had only `unreplayable-day-N*`, so the other partitions' trades could not be exported.
- **Cause.** The reader accepted a missing partition only beside an `incomplete-` directory.
- **Fix.** It also omits a partition with a finished unreplayable copy of that day or part. As for a piece, an export warns and `verify` fails. A partition without any copy is still refused.
- **Test.** The last steps of `reads_the_intact_partitions_of_a_day_once_beside_the_pieces_of_another` in `crates/lotus/tests/members/storage/copies.rs`.

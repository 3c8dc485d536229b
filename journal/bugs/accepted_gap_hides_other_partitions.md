# An accepted loss in one partition made its day unreadable for all

- **Found by** the independent test of the operations area.
- **Symptom.** `day-000001` had only the intact partition, and `incomplete-day-000001-from-INDEX` only the other. `lotus journal` refused both.
- **Cause.** Each partition names its own directory, and the reader required every partition in one.
- **Fix.** A directory of pieces may lack partitions, with a warning, and the first one includes `day-N`. That directory alone is still refused, with the name of the other, because it looks complete.
- **Test.** `reads_the_intact_partitions_of_a_day_once_beside_the_pieces_of_another` in `crates/lotus/tests/members/storage/copies.rs`.

# A cut during the end of a day made two archived days unreadable

**Found by.** The independent test of the operations area.

**Symptom.** One partition was cut in day 1 and the other in day 2. Each of the six archive directories lacked a
partition, so `lotus journal` read none.

**Cause.** Each partition names its copies from its own cuts, and the reader required every partition in every
directory. A cut that times out in one partition, or that a restore loses there, has the same effect.

**Fix.** Partitions cannot agree on the order of a cut and a day's end without a common log, and existing archives must
stay readable, so the reader changed (`DayParts`). An uncut partition's `day-N` counts as its part 1. A later part may
lack a partition only if a replay of an earlier part reaches that day's end. Exporting each part thus gives every trade
once. An incomplete `day-N` is verified together with part 1; exporting it alone is refused, because that would pass a
fraction for the whole day.

**Test.** `reads_an_archived_day_that_was_cut_in_only_one_partition` in `crates/lotus/tests/members/storage/copies.rs`.

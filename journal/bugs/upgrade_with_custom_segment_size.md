# Full segments of format 1 passed for truncated ones

- **Found by** the independent test of the operations area.
- **Symptom.** A 0.1.0 cluster with a `journal_segment_size` of 1 MiB waited for a forced recovery after the upgrade, because every node reported damage.
- **Cause.** A segment of format 1 does not state its length. One without the default length counted as truncated if its records reached its end, which is true of every filled segment.
- **Fix.** Such a segment is whole if it has the configured length, or if the next segment continues it without a gap. Accepting equal lengths would hide the truncation of all segments alike.
- **Test.** `opens_full_segments_of_format_1_that_have_a_custom_size` in `lotus-journal`.

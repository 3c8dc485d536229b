# A new replica left an empty copy in an expired day

- **Found by** the independent test of the durability area.
- **Symptom.** After a dead node was replaced, `journal verify` failed on the oldest archived day, because the new node's copy had no manifest.
- **Cause.** Until every voter has answered, a new replica does not know that its leading gap has expired. It created the copy's directory, failed at the first read, and later skipped the day.
- **Fix.** A replica writes nothing to the archive directory, not even amendments, until it holds the copy's entries and first snapshot. It still reports the day as unarchived while it waits.
- **Test.** `starts_no_copy_of_a_day_with_a_gap` in `lotus-partition`.

# Retention removed the history that a generation had to renumber

- **Found by** the independent test of the tools area.
- **Symptom.** A `cut-journal` was among the entries that a forced recovery committed. Retention ran before the generation was logged, and no replica could rebuild the partition again.
- **Cause.** Retention started the history at a snapshot that had the old numbers. Unlike the snapshotter, it did not wait for the generation.
- **Fix.** Both wait while a generation is due. A rebuild also never removes a snapshot that nothing replaces.
- **Test.** `archives_a_part_that_ends_in_the_forced_entries_with_their_new_numbers` in `lotus-sim`.

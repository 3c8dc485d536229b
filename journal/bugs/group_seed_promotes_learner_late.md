# A group seed did not finish a change of voters in time

- **Found by** the group simulation, seed 950942917: the only failure among seeds 950000000 to 950999999.
- **Symptom.** A group of one voter moved to another node. At the limit of 5 s after the last fault, the learner had all 2,838 entries, but no vote yet.
- **Cause.** A catch-up copied from the end of the replica's archive, although its log held committed entries far beyond that. The learner fell behind twice, and each time fetched some 800 entries that it had, four in a chunk. That took 2.4 of the 5 s, and also delayed any skip to a snapshot.
- **Fix.** A catch-up starts by archiving the replica's own committed entries, and continues after them. The limit is unchanged. The cost is one checkpoint in each catch-up.
- **Tests.** `copies_no_committed_entries_of_its_own_log_in_a_catch_up`, with the planted bug `CopyOwnEntries`. `promotes_a_learner_that_falls_behind_twice_in_time` runs the seed.

# A recomputed drop copy omitted the fill of a renumbered entry

- **Found by** the independent test of the connectors area.
- **Symptom.** After a forced recovery with an order in flight, a drop copy from the log lacked its fill and repeated another.
- **Cause.** The query switched to the generation's numbers after a slice, but a renumbering starts before the reports of an ordinary entry.
- **Fix.** Each report carries the generation that preceded it.
- **Test.** `numbers_the_drop_copies_of_a_renumbered_entry_in_its_generation` in `lotus-partition`.

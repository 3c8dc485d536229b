# A replica that was down dropped days without archiving them

- **Found by** a review of the manual's stated limits.
- **Symptom.** A replica that was down while the others removed a day deleted its own entries of that day, and of every earlier day that it had not copied yet.
- **Cause.** It adopted its peers' first index: see [the retention bug](retention_of_one_node_deletes_everywhere.md).
- **Fix.** Only the replica's own retention removes entries, after the copy. Of a day that ends in an expired gap it copies the beginning, to `incomplete-day-N`. It cannot copy entries that it never received; each peer copied them before it removed them. Making the peers wait for a stopped replica was rejected, because one outage would then fill every disk.
- **Test.** `archives_what_it_holds_of_the_days_that_the_others_removed_while_it_was_down`.

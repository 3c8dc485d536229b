# A day archived from a lost history blocked all later archiving

- **Found by** the independent test of the operations area, and of the storage area as archive_blocked_after_forced_recovery.
- **Symptom.** Two nodes archived a day and lost their disks. After the forced recovery they retried that day forever, and its directory mixed two histories.
- **Cause.** A copy was identified by its last index alone, and a finished one was never replaced. An unfinished one would have been continued with the other history.
- **Fix.** A replica compares terms and entries. Before it copies a day, it moves every node's copy that its log contradicts to `superseded-K-day-N`. Nothing is deleted. Naming directories by generation would have split a day, because each partition has its own generations.
- **Test.** `replaces_the_archived_day_of_a_discarded_history` in `lotus-sim`.

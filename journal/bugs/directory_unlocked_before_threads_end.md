# A failing node unlocked its directory while other threads could write

- **Status:** fixed.
- **Found by** reading the error paths of `lotus node`. No damage was observed.
- **Cause.** The journal of shard 0 held the lock. After an error it was dropped while the other shards still ran, and job threads are never joined, even in a clean stop.
  A new process could have opened the directory during their last writes.
- **Fix.** The node retains the lock until the kernel ends or replaces the process. Joining the shards first was rejected: it misses the job threads, and a hung disk would block it.
- **Test.** `keeps_a_retained_lock_after_the_journal_is_dropped`.

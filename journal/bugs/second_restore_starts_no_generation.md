# A second restore started no generation

- **Found by** the independent test of the operations area.
- **Symptom.** After the restore of a cluster that had ever been restored or force-recovered, the market opened by itself, and a new trade got the id of a lost one.
- **Cause.** `restore_store` raised the fork count of a hard state whose term was always 0, so the count was always 1.
- **Fix.** It raises the fork count of the backup's last entry.
- **Test.** `restore_raises_the_fork_count_of_a_log_that_has_forks` in `lotus-journal`.

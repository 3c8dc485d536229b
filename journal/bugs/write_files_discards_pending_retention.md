# `write-files` discarded a pending retention

- **Found by:** the independent test of the operations area.
- **Symptom:** Run while a node was still down after the upgrade, it removed `retained_days` from the cluster file, and the venue never expired a day.
- **Cause:** It took the pending setting for an unset one.
- **Fix:** It keeps the file's values of the pending settings, and says what they wait for. The status keeps naming the difference, because nothing expires until then.
- **Test:** `keeps_a_pending_retention_in_the_cluster_file`.

# A restore onto three nodes kept five replicas

- **Found by:** the independent test of the operations area.
- **Symptom:** The restored venue had `replicas = 5` on three nodes, and the local restore refused each of its backups.
- **Cause:** The restore applied the backup's settings without `check_replica_count`.
- **Fix:** It keeps the new cluster's count with a notice, because failing would delay a recovery for which only three machines exist. A local restore creates as many nodes as the backup has replicas, so the existing backups open.
- **Test:** `restores_no_more_replicas_than_the_nodes_can_hold`.

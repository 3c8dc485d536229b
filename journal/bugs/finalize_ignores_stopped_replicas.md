# `upgrade finalize` ended the way back while replicas had stopped

Status: fixed

- **Found by** the independent test of the matching area.
- **Symptom.** The new release had stopped every replica of a partition, which the previous release would have repaired. `lotus status` suggested `upgrade finalize`, which raised the cluster version and then timed out.
- **Cause.** The command checked the nodes' versions and `output_differs`, but not that any replica had applied its log with this release.
- **Fix.** It first waits until no replica has stopped, and every voter runs and has applied what was committed at the command's start. That also covers a rebuild that has yet to fail, and a hang. The other site must have no stopped replica, and a running leader for each partition. `lotus status` suggests another release instead. Cost: `finalize` waits for rebuilds.
- **Test.** `finalizes_no_upgrade_while_a_replica_has_stopped` and `gives_a_new_standby_site_the_version_of_the_primary_and_finalizes_both_together`. They use the fault `stop_replica`, because the defect in the independent script [is fixed](quote_protection_stops_all_replicas.md), so that script no longer runs.

A second reader found the tests stricter about the refusal. They do not return to 0.4.0, and cover no rebuild or hang.

# `lotus journal` omitted days that one replica had removed

- **Found by** the independent test of the operator's tools.
- **Symptom.** With `retained_days` on one node only, `journal export`, `trace` and `verify` silently skipped the days that the other two held.
- **Cause.** They started at the highest first index of any replica.
- **Fix.** They start at the lowest first index from which the replicas together hold every entry.
- **Test.** `reads_offline_the_days_that_only_one_replica_has_removed`.

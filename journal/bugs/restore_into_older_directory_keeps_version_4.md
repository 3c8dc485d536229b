# A restore into a directory of 0.4.0 kept cluster version 4

Status: fixed

- **Found by** the independent test of the operator's tools.
- **Symptom.** A backup of version 5 was restored into a directory that `lotus init` of 0.4.0 had prepared. `rolling-restart` then accepted 0.4.0, which exited on the log.
- **Cause.** The restore left `initial_version` as it was.
- **Fix.** It writes the version of its release.
- **Test.** `gives_a_restored_cluster_the_version_of_this_release` in `lotus-config`.

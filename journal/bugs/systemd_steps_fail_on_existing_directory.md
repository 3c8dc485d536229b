# The systemd steps copied the cluster to the wrong path

**Found by.** The independent test of the manual area.

**Symptom.** With `/var/lib/lotus` as a mount point, the files arrived in a subdirectory.

**Cause.** `cp -a` copies into a directory that exists.

**Fix.** The manual has `cp -aT`.

**Test.** `copies_the_cluster_into_an_existing_service_directory_as_the_manual_says` in
`crates/lotus/tests/members/deployment.rs`.

# `init` left plain secrets in the directory that goes to every node

**Found by.** The independent review of the design journal (area carried).

**Symptom.** A plain copy of the directory, as in the manual's own systemd steps, gave each node every member's secret.

**Cause.** `logins.csv` was among the nodes' files, and only a printed sentence said to omit it. The authority's
`tls/ca.key` had the same mistake.

**Fix.** `init` writes both into `DIR.secrets/CLUSTER_ID` and leaves symbolic links, so commands and scripts that use
those paths keep working. On a node the links lead nowhere, which counts as missing. `cp -a`, `cp -r`, `rsync -a` and
`tar` copy no secret. Removing the paths altogether was rejected, because it breaks the documented editing of
`DIR/logins.csv`. A tool that follows links, such as `scp -r`, still read them, which
`dereferenced_copy_has_plain_secrets` fixes. The first version caused `moved_directory_loses_secrets` and
`init_needs_writable_parent`.

**Test.** `keeps_the_secrets_of_members_and_the_authority_out_of_a_copied_directory` in
`crates/lotus/tests/members/deployment.rs`.

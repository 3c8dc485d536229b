# A restored cluster with the old `tls` directory could not issue certificates

**Found by.** The script of the independent test of access, rerun after the fix of `dereferenced_copy_has_plain_secrets`.

**Symptom.** `lotus certificate` failed with "no valid authority here belongs to ca.key".

**Cause.** That fix removed the link `tls/ca.key`, so a copy of `tls` no longer led to its key. Its test hid this by copying the key too.

**Fix.** The text file `tls/ca-key.path` has the key's absolute path. It is read only if the cluster has a key of its own that does not
belong to `ca.pem`, so a node's copy, which has no key, still issues nothing. The error names the file that must hold the key.

Scripts that read `DIR/logins.csv` after an `init` with TLS or other machines broke too. That cannot be repaired: `cp -L` copies whatever
opening that path returns. The changelog has the new path.

**Test.** `issues_a_certificate_with_the_authority_of_an_earlier_cluster` in `crates/lotus/tests/members/deployment.rs`.

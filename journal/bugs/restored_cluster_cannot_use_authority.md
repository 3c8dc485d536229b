# A restored cluster could not use its earlier authority

**Found by.** The independent test of the access area.

**Symptom.** With the old `tls` directory, `lotus certificate` said that no authority belongs to `ca.key`.

**Cause.** The issuer's name was derived from the cluster id, which a restore changes.

**Fix.** It is read from the certificate in `ca.pem` that has the key. `join` issues through the same function.

**Test.** `issues_a_certificate_with_the_authority_of_an_earlier_cluster` in `crates/lotus/tests/members/deployment.rs`.

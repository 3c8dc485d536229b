# Nodes accepted an expired certificate authority

**Found by.** The independent test of the access area.

**Symptom.** `lotus check` passed and the cluster ran, while OpenSSL clients refused every node.

**Cause.** rustls does not check the validity period of a trust anchor.

**Fix.** `verify_certificate` repeats the verification with only the authorities that are valid at that time. An expired
leftover of a rotation therefore does no harm. The 90-day warning and the expiry metric use the same function.

**Test.** `refuses_a_certificate_only_if_its_own_authority_has_expired` in `crates/lotus/tests/members/deployment.rs`.

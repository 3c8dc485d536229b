# A failed handshake at the admin port was not logged

**Found by.** The independent test of the access area.

**Symptom.** A plaintext request to a TLS admin port left no line in the node's log.

**Cause.** The HTTP server discarded the error.

**Fix.** It logs it like the other ports, with the same rate limit.

**Test.** `logs_plaintext_clients_of_a_tls_admin_port` in `crates/lotus/tests/members/deployment.rs`.

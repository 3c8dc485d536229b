# The Rust subscriber served nothing behind address translation

**Found by.** The independent test of the clients and connectors.

**Symptom.** If packets to the listed addresses were dropped, `lotus book`, `lotus feed` and `lotus drop-copy` logged in and
then timed out.

**Cause.** The configured addresses were tried only while every replica was in its backoff, which is shorter than a login
timeout.

**Fix.** A replica also counts as unreachable from a failed login attempt until its next login, as in Python.

**Test.** `uses_a_configured_address_if_every_listed_one_drops_its_packets` in
`crates/lotus-client/tests/client/subscriber.rs`.

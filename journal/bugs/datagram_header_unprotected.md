# One forged datagram could reset a TLS peer link

**Found by.** The independent review of the design journal (area carried).

**Symptom.** A host that had seen a link's preamble could send one datagram that closed the link.

**Cause.** The datagram path lies below TLS, and only the connection id, which crosses the network in the clear,
protected it. A false payload failed TLS, and a false acknowledgement could discard a lost datagram's only copy.

**Fix.** Each datagram of a TLS link ends with 16 bytes of keyed BLAKE3 over all of it, with a key from the TLS
exporter. A datagram with a wrong tag is dropped before its header is read. Turning datagrams off under TLS would have
been simpler, but costs about twice the kernel time per message. Cost: 16 bytes and one hash at each end per datagram,
under TLS only; not timed. As with any TLS connection, a host that can spoof the peer's TCP segments can still reset it;
only the network can prevent that.

**Test.** `ignores_a_datagram_that_an_observer_of_the_connection_has_forged` in
`crates/lotus-driver/tests/driver/tls.rs`.

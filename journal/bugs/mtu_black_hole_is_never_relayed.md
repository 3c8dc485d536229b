# A path that dropped only large packets was never relayed

**Found by.** The independent test of the cluster area.

**Symptom.** Two nodes established 260 direct links in 20 s, and one gateway got no order accepted at the other node.

**Cause.** The handshake and the calibration used only small packets, so the direct attempt always won. The first large append
then stalled it.

**Fix.** Each end sends 10 kB of padding before its first heartbeat, which fills a packet even with jumbo frames. Such a path then
completes neither a calibration nor a probation, and the relay wins. The cost is those bytes for each connection attempt.

**Test.** `relays_while_the_direct_path_drops_large_packets` in `crates/lotus-transport/tests/transport/relay.rs`.

# One missing snapshot stopped all MoldUDP64 channels

**Found by.** The independent test of the connectors area.

**Symptom.** While one partition waited, a subscriber that started with snapshots got no live message.

**Cause.** Until the last snapshot had arrived, `StreamSubscriber::poll` polled only the SoupBinTCP connections.

**Fix.** It polls both, and closes a channel's connection after its snapshot. While a snapshot is missing, a datagram can
wait 1 ms.

**Test.** `follows_a_line_while_the_snapshot_of_another_channel_is_missing` in `crates/lotus-client/tests/client/stream.rs`.

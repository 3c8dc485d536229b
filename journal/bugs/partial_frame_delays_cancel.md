# Silence within a frame delayed cancel on disconnect by 5 s

**Found by.** The independent test of the clients area.

**Symptom.** The orders of a client that stopped after 20 bytes of a request were canceled after 9.2 s instead of 4 s.

**Cause.** Any unread byte was taken as evidence of a stall of the node, and an incomplete frame stays unread.

**Fix.** Only a complete message, or [input that the driver has yet to read](idle_timeout_after_gateway_pause.md),
extends the deadline.

**Test.** `counts_an_incomplete_frame_as_silence` in `crates/lotus-access/src/connection.rs`.

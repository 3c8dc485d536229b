# A MoldUDP64 re-request for an expired day got no answer

Status: fixed

- **Found by** cluster seeds 5677 and 6189 at `0406d895`.
- **Symptom.** A receiver lost a packet shortly before retention removed its day. It repeated its re-request forever, and delivered no later message.
- **Cause.** The server dropped every request that it could not serve, because MoldUDP64 has no negative answer. The receiver could not tell an expired message from a busy node.
- **Fix.** The answer is a heartbeat with the requested sequence number and the suffix `expired`. Another vendor's receiver sees an old heartbeat, and that of 0.4.0 a malformed packet, which it ignores. The library stops with `Expired`, as over SoupBinTCP.
  The sequence number keeps a late answer from stopping a receiver that has got the message from a line.
  With only this change, both seeds pass: their receivers are told of an expiry that the checker finds in a removed day.
- **Rejected.** An end of session at the requested number would make a receiver take a truncated day for a whole one.
- **Checker.** It excused only a second ITCH receiver. It now checks every stream up to its expiry, and that each expiry is in a removed day.
- **Test.** `tells_a_mold_receiver_that_its_next_message_has_expired` in `crates/lotus-sim/src/tests/expired_days.rs`.

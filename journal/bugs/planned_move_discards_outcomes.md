# Closing a connection discarded its last output

**Found by.** The independent tests of the record area and, as `logout_discarded_with_unread_output`, the clients area.

**Symptom.** A client that was behind in reading lost outcomes and its `Logout`. A superseded one therefore logged in again
and stopped its successor.

**Cause.** The driver sent only what the kernel took at once and closed the socket, so the client's next message reset the
connection. A `SlowConsumer` logout was not even queued.

**Fix.** On every client port the driver sends all output, shuts down its side, and discards input until the client closes.
The bounds are 30 s, 16 MiB of input, 64 connections of one session and 256 MiB of unsent output per driver. Such connections
are evicted first, and do not count against a session's live ones. A stopping node waits up to 1 s for them on the order
ports and again on the market-data ports, which is the cost if a client does not read.

**Test.** `dropped_socket_sends_all_its_output_to_a_late_reader_that_keeps_sending`,
`dropped_socket_encrypts_and_sends_all_its_output` and `stopping_driver_waits_for_a_client_that_has_not_closed` in
`crates/lotus-driver/tests/driver/`, and `sends_the_logout_of_a_slow_consumer` in `crates/lotus-access/src/connection.rs`.

# A gateway logged out sessions that had sent heartbeats during its pause

**Found by.** The independent test of the record area.

**Symptom.** After a pause of 3.2 s, 170 of 300 sessions got `IdleTimeout`.

**Cause.** All overdue timers fired at once, but the driver reads 128 clients per iteration. The feed and SoupBinTCP ports
had the same rule.

**Fix.** The driver tells each socket whether input from before a given time may still be undelivered. `IdleTimer` extends
the deadline by 10 ms while that holds or a complete message is unread, at most 500 times in a row.

**Test.** `reads_the_input_of_a_pause_before_it_times_out` in `crates/lotus-access/src/connection.rs`.
`input_beyond_the_read_budget_is_reported_as_undelivered` in `crates/lotus-driver/tests/driver/sockets.rs` covers the
driver's part.

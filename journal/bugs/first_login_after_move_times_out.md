# The first logins after a move timed out on a slow link

Status: fixed

- **Found by** a review of the Rust library.
- **Symptom.** With a round trip of over 33 ms and TLS, or 50 ms without, a session abandoned six logins at healthy gateways after each `Move` or lost connection.
- **Cause.** Those attempts get a quarter of `login_timeout`, 100 ms, so that several dead gateways cost under a second. A login takes two or three round trips.
- **Fix.** They get at least four of the session's shortest round trips, up to `login_timeout`. Nothing changes below 25 ms.
- **Test.** `gives_the_first_login_after_a_move_the_time_that_its_link_needs` in `crates/lotus-client/tests/client/failover.rs`.

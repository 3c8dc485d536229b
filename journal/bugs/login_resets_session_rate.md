# Every login refilled a session's rate

- **Found by** the independent test of the rules area.
- **Symptom.** A session with a rate of 10 entered 100 orders in 0.1 s by logging in again. The test of the clients
  found it too.
- **Cause.** The buckets belonged to the connection.
- **Fix.** Each gateway keeps them by session.
- **Test.** `keeps_a_sessions_rate_across_its_logins` in crates/lotus-sim/src/tests/requests.rs.

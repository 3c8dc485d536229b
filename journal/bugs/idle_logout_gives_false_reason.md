# A logout said that a client had sent nothing, although it had

Status: fixed

- **Found by** a run under random faults, once in 18 million requests. Which case it was is unknown.
- **Symptom.** A client that sends heartbeats got "the client sent nothing for three heartbeat intervals".
- **Cause.** One timer and one text served four cases: the login timeout of 5 s; a complete message that the node left unread for
  5 s beyond the deadline; a login that waited for a slow partition, during which no client sends heartbeats; and messages that the network lost.
- **Fix.** The text names the limit and says what the node received. An unread message gives `Move`. The heartbeat intervals count from `LoginAccepted`.
- **Tests.** `tells_a_login_timeout_from_missing_heartbeats`, `moves_a_client_whose_heartbeat_stays_unread` and
  `counts_heartbeat_intervals_from_the_acceptance_of_a_slow_login` in `crates/lotus-access/src/connection.rs`.

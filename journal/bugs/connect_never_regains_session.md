# An explicit `connect` never regained a session that another login had used

Status: fixed

- **Found by** the independent test of the clients area.
- **Symptom.** A Rust program logged out, `lotus order list` used its session, and every later `SessionState::connect` ended with `Superseded`. Release 0.4.0 logs in.
- **Cause.** [A reconnect stays below a later program's epoch](superseded_program_takes_session_back.md), and `connect` counted as a reconnect.
- **Fix.** `connect` is the application's decision, so it starts like a new program: its epoch comes from the clock, and it may raise that once. Python has no such call.
- **Test.** `outranks_a_later_program_after_each_explicit_connect` in `crates/lotus-client/tests/client/failover.rs`.

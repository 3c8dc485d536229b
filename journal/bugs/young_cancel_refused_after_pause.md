# A resumed gateway refused a young cancel

- **Found by** the independent test of the core area.
- **Symptom.** A cancel that was 20 ms old got `DeadlineExpired` after a pause of 1.2 s.
- **Cause.** `cancel_deadline` counted from the earliest possible arrival, the start of the pause.
- **Fix.** It counts from when the gateway reads the cancel. Orders and the release of a kill switch keep the
  earlier time.
- **Test.** `counts_the_deadline_of_a_cancel_from_when_a_paused_gateway_reads_it` in
  crates/lotus-sim/src/tests/requests.rs.

# One stopped partition blocked a FIX session everywhere

- **Found by** the independent test of the FIX area.
- **Symptom.** After a logon, a cancel in a trading partition got no outcome, and the session timed out.
- **Cause.** With 8,192 resent requests waiting for the stopped partition, the gateway read no further input.
- **Fix.** It stops reading for at most 1 s, which is below every idle timeout. Further requests that would have to
  wait get 380=0.
- **Test.** `reads_again_when_too_many_resent_requests_wait_for_a_stopped_partition` in
  crates/lotus-fix/tests/acceptor/recovery.rs.

# A FIX logon that waited behind a native connection survived a revocation

- **Found by** the independent test of the clients area.
- **Symptom.** A FIX connection that had yet to answer `112=Logon` stayed open after `replace-secret` or `revoke-login`, and
  kept its old rate after `set-limits`. It could not trade with the revoked secret.
- **Cause.** Login changes reached only the gateway's directory, which such a connection
  [enters after its answer](native_login_locks_out_slow_fix_clock.md).
- **Fix.** They also reach the session's pending logons, even if the directory is empty, and a connection checks its grant
  before it displaces another. The other pending logins authenticate again when their wait ends.
- **Test.** `revokes_a_logon_that_waits_behind_a_native_connection` in crates/lotus-sim/src/tests/fix_requests.rs.

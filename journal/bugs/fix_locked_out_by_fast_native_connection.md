# An open native connection with a faster clock locked a FIX engine out of its gateway

- **Found by** the independent test of the revisions area.
- **Symptom.** Every logon at the gateway of the native connection got `Superseded`.
- **Cause.** The gateway compared the epochs at the `Logon`, before the engine could store the winner's epoch or
  [attach above it](native_login_locks_out_slow_fix_clock.md).
- **Fix.** Such a connection logs on beside the native one, and is compared with it when it attaches, as at another
  gateway. So the second logon takes the session, once the engine has answered. Displacing the native connection at
  the `Logon` was rejected, because a delayed `Logon` must displace nobody.
- **The first logon still fails, which breaks no promise.** Its login epoch is below the native connection's, and the manual gives the session to the higher epoch
  and `Superseded` to the loser. A native client with a slower clock needs a second login too. Nothing takes effect, and the next logon succeeds.
- **Test.** `takes_the_session_from_a_login_with_a_faster_clock_at_its_own_gateway` in
  crates/lotus-sim/src/tests/fix_requests.rs.

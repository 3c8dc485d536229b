# A native login locked out a FIX engine with a slow clock

- **Found by** the independent test of the FIX area.
- **Symptom.** After `lotus order list`, an engine whose clock was 30 s slow got `Superseded` at every logon for 30
  s.
- **Cause.** The login epoch of FIX is `SendingTime`, and unlike a native client an engine cannot raise it.
- **Fix.** A superseded connection stores the winner's epoch in its checkpoint, and the next one attaches above it.
  It does so only after the member has answered a message on that connection, because a `Logon` that a paused
  gateway has delayed must displace nobody. FIX logons are still ordered among themselves by `SendingTime`. Cost:
  one round trip for such a logon, and one lost attempt if FIX was not connected at the native login. The checkpoint
  gains trailing fields.
- **Test.** `takes_the_session_from_a_login_with_a_faster_clock_only_after_the_member_has_answered` in
  crates/lotus-sim/src/tests/fix_requests.rs.

# A stale attach reply stopped a healthy partition

- **Found by** the independent test of the core area.
- **Symptom.** After a crash of a gateway's attacher, a login made the partition report a loss and wait for an
  operator.
- **Cause.** The login took an earlier connection's reply, so its unchecked report number became evidence of a loss.
- **Fix.** Serial numbers never restart, as in
  [stale_attach_reply_completes_replay](stale_attach_reply_completes_replay.md).
- **Test.** `takes_no_attach_reply_from_before_a_restart_of_the_attacher` in crates/lotus-sim/src/tests/logins.rs.

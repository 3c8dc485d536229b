# A login took another connection's attach reply

- **Found by** the independent test of the core area.
- **Symptom.** After a crash of the attacher, a session with a live order got `ReplayComplete` with report number 0.
- **Cause.** Serial numbers restarted with the attacher, while replies to its batches were still on their way.
- **Fix.** The counter belongs to the gateway and never restarts.
- **Test.** `takes_no_attach_reply_from_before_a_restart_of_the_attacher` in crates/lotus-sim/src/tests/logins.rs.

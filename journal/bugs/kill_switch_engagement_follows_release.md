# A kill switch was engaged after the session's later release

- **Found by** the independent test of the cancels area.
- **Symptom.** An engagement was throttled, a later release took effect, and the leader failed before the gateway had
  either outcome. The firm's next order was rejected with `KillSwitch`.
- **Cause.** The gateway resent the void engagement. It refused a void cancel only behind a later order, and a release
  counts as a cancel.
- **Fix.** It notes the last journaled release, and refuses an earlier engagement as `Unavailable`.
- **Test.** `resends_no_engagement_whose_refusal_was_lost_after_a_later_release` in
  crates/lotus-sim/src/tests/requests.rs.

# Open: `rerequests_starve_beyond_64_receivers`

- **Found by:** the independent test of the feed area.
- **Symptom:** While 64 MoldUDP64 receivers recover older messages at each replica, further receivers get no answer from any, far below `rerequest_rate`.
- **Cause:** crates/lotus-feed/src/mold/rerequest.rs, `handle_request`: beyond `MAX_RECOVERY_COUNT` a request may not even join a finished task that has its message, and each request of an admitted receiver renews its `Recovery`.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/feed/rerequests_starve_beyond_64_receivers.py`, which is expected to fail.

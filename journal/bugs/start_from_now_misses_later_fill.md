# A session that skipped the replay missed a later fill

- **Found by:** the independent test of the clients area.
- **Symptom:** with `skips_replay`, a connection that ended before a partition's `ReplayComplete` made the next login skip again. A fill in between was never delivered.
- **Cause:** both libraries called the session open at `LoginAccepted`, before any partition had a position.
- **Fix:** `Client::connect` and Python's opening wait for each partition's first `ReplayComplete`, and start again if the connection ends. An unavailable partition must not
  keep a session from the others, so the wait ends after a second plus the order deadline on one connection. Such a partition starts at its later `ReplayComplete` event, and
  takes no request before it, so a listing of open orders never precedes the start. A login that says "replay from the attach of epoch E" would need no wait, but changes the logged attach.
  Cost: opening takes a commit and up to 20 ms more. Rust's `SessionState` cannot wait, so its caller must await `ReplayComplete` or retry.
- **Test:** `test_delivers_exactly_the_reports_after_the_opening_wherever_the_login_is_cut` in `python/tests`, and `connects_only_once_the_partitions_have_started` in `lotus-client`.

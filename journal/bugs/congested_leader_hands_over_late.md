# Open: `congested_leader_hands_over_late`

- **Found by:** the independent test of the overload area.
- **Symptom:** A leader whose link to its peers is too slow for its load keeps its partitions for up to 10 s, in which they refuse orders and hold cancels.
- **Cause:** bytes keep arriving, so the standbys neither suspect node 0 nor find it late, and only it can end its leadership. It is `Degraded` and moves its sessions, but `Handover::find_replacement` (lotus-replication/src/consensus/handover.rs) needs a standby that `is_caught_up`, and an attempt needs the standby's acknowledgement of the whole log within 20 ms plus two lags. The link's FIFO backlog of seconds, which appends, reports, refusals and the moved sessions' replays keep refilling, prevents both: after a failed attempt the leader serves again. It also stops being `Degraded` whenever its samples are older than 2.5 heartbeats (`measure_links`, lotus-transport/src/membership/speed.rs). (Which condition fails most is a guess.)
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/overload/congested_leader_hands_over_late.py`, which is expected to fail.

# `ReplayComplete` was answered before the missed fills

- **Found by** the independent test of the FIX area.
- **Symptom.** After a gateway failure with 1,500 missed fills, the engine got a gap fill, the `Heartbeat`, and only
  then the fills.
- **Cause.** The engine's `ResendRequest` rewound the reports, but the partitions still counted as replayed.
- **Fix.** One predicate, `is_caught_up`, also requires that no resend is queued, no partition is rewound and no
  summary is held. The `Heartbeat` is sent once.
- **Test.** `answers_replay_complete_once_and_only_after_the_rewound_reports_or_their_expiry` in
  crates/lotus-fix/tests/acceptor/rewinds.rs.

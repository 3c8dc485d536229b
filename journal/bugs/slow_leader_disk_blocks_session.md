# A leader's slow disk kept a session from trading

- **Found by** the independent test of the record of requests.
- **Symptom.** With 200 ms for each read and sync at the leader, a session that had missed one old fill had every order refused for 40 s.
- **Cause.** Only the leader scanned its log, and nothing bounded that wait. It hands over only if a single read or write hangs.
- **Fix.** Once a lane's step is 2 s overdue, the leader also sends the waiting queries to the other voters, as it does for
  [reports that it has removed](replay_expires_at_leader_only.md), and repeats them each second. The first answer wins.
  - The local scan continues, and a peer's `Expired` is ignored until that scan has found the same. So hedging expires no report.
  - A peer's reports are truncated to those that the leader has applied, because a gateway's position beyond them would count as proof of a loss.
  - A hand-over was rejected: a busy host would cause elections, and leadership would circle when all disks are slow.
  - Cost: the session still waits 2 s for each slow step, and the standbys then scan too, at low CPU priority.
- **Test.** `replays_from_a_standby_while_the_scan_of_the_leader_is_overdue` in `crates/lotus-sim/src/tests/hung_disks.rs`.

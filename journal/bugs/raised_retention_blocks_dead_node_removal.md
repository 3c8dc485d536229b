# After `retained_days` was raised, a dead node's removal does not end

Status: open

- **Found by** the independent test of drains. It is a regression from [the fix of a loss](healing_deletes_days_of_longer_retention.md).
- **Symptom.** All nodes remove a day, and then get a higher `retained_days` or none. A dead node's replica then stays `retiring`, although it holds no more than its peers.
  Trading and backups work, and `lotus admin remove --accept-data-loss` ends the wait. With a hung disk, `remove` did not name that option, which it now does.
- **Cause.** Nothing records that the dead replica had removed the day too, so its replacement awaits its answer.
- **Not built.** Peers could keep each replica's last reported first index, and count a gap below it as confirmed.
- **Test.** `known_issue_raised_retention_blocks_dead_node_removal` in `crates/lotus-sim/src/tests/readiness.rs`.

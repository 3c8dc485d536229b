# After `retained_days` was raised, a dead node's removal does not end

Status: fixed

- **Found by** the independent test of drains. It is a regression from [the fix of a loss](healing_deletes_days_of_longer_retention.md).
- **Symptom.** All nodes remove a day, and then get a higher `retained_days` or none. A dead node's replica then stays `retiring`, although it holds no more than its peers.
  Trading and backups work, and `lotus admin remove --accept-data-loss` ends the wait. With a hung disk, `remove` did not name that option, which it now does.
- **Cause.** Nothing records that the dead replica had removed the day too, so its replacement awaits its answer.
- **Fix.** The [retention boundary is logged](../retention-boundary.md), and nobody awaits entries before it.
- **Test.** `releases_a_dead_or_emptied_replica_after_the_retention_was_raised` in `lotus-sim`.

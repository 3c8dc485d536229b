# The console loses the recent trades after failovers

Status: fixed

- **Symptom.** After two failovers an instrument showed "No recent trades".
- **Cause.** The trades came from the leader's feed messages in memory, which a restart empties. The console also dropped its own copy when one poll failed.
- **Fix.** A node says when it lacks some of the partition's last 30,000 messages. The console then has it recompute them from the log, once, and keeps its copy through failed polls.
- **Tests.** `shows_the_recent_trades_after_every_replica_has_restarted`, `passes_the_last_value_to_the_fetch_after_a_failure`.

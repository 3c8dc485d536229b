# `trade-file` failed once each replica had failed once

- **Found by:** the independent test of the archive and backup fixes, as a lead.
- **Symptom:** it failed although the replicas answered again.
- **Cause:** it listed the replicas once for each partition, and dropped each at its first failure.
- **Fix:** when the list is exhausted, it waits up to `--timeout` for current replicas and tries the page once more. Cost: a permanent error, such as an expired day, takes two rounds.
- **Test:** `writes_a_trade_file_although_every_replica_fails_once` in `crates/lotus/tests/members/node_commands.rs`.

# Three bugs in the upgrade of retention

Status: fixed

An independent test on real processes found them.

## An upgrade from 0.1.0 deleted retained days

- **Cause.** Such a cluster has no stored settings, so one node imports its file, including `retained_days`. Another node may have retained more.
- **Fix.** The import leaves both retention settings pending unless the cluster file has `created_by`, or is that of a restore. The upgrade then takes the longest retention, as for formats 2 and 3.
  The format of the importer's data directory would not do: it changes before the import, and a node may have lost it.
- **Test.** `takes_the_longest_retention_of_the_nodes_at_the_upgrade` in `crates/lotus/tests/members/storage/fixture.rs`.

## `admin set` of any key ended the upgrade, and `retained_days` stayed unset

- **Cause.** The command wrote every venue setting, and the presence of `discard_unarchived_days` meant that the upgrade had ended.
- **Fix.** `PendingRetention` keeps each of the two settings pending until an operator names it or changes its value.
- **Tests.** The same, and `keeps_each_retention_setting_that_an_operator_sets_during_the_upgrade`.

## `lotus order new` had an unknown outcome while the node with the longest retention was dead

- **Cause.** The command logged in without a position, which replays every report, and the oldest were only on that node. Its order followed the attach and was executed, but the acknowledgement waited behind the replay.
- **Fix.** The command needs no old report, so it logs in with the new `skips_replay`, and the order is acknowledged. Waiting for the replay before sending would only have turned the outcome into a refusal, and would have kept the command's time proportional to the day.
- **Tests.** `prints_the_outcome_of_an_order_although_the_replay_of_earlier_reports_would_not_end` in `crates/lotus/tests/members/commands.rs`, and `sends_only_later_reports_to_a_login_that_skips_the_replay` in `orders.rs`.

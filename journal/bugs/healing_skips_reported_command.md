# Healing lets a command be skipped that the replaced replica may have reported

Status: open

- **Found by** a second reading of [panic_waits_for_missing_replica](panic_waits_for_missing_replica.md).
- **Symptom.** A command panics on two replicas. The third runs a repaired release, publishes the command's trades, and is then lost. Once healing has replaced it, the others skip the command, which undoes those trades.
- **Cause.** A skip needs the votes of the present voters, not of those that had the command.
- **Fix.** None yet. The leader could require a vote, or `lotus admin skip-without`, for every voter of the command's configuration. That gives up the unattended end of the stop which healing now provides.
- **Test.** `known_issue_healing_skips_reported_command` in `lotus-sim` shows the skip without that replica's vote. The simulator has one release, so it does not show the lost trade itself.

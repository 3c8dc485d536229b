# Healing let a command be skipped that the replaced replica may have reported

Status: fixed

- **Found by** a second reading of [panic_waits_for_missing_replica](panic_waits_for_missing_replica.md).
- **Symptom.** A command panics on two replicas. The third runs a repaired release, publishes the command's trades, and is then lost. Once healing has replaced it, the others skip the command, which undoes those trades.
- **Cause.** A skip needed the votes of the present voters, not of those that had the command.
- **Fix.** It needs the vote of every node that is a voter in any entry from the command's on. The log has those, so restarts and elections change nothing, and no message or record is new.
  A replaced voter's replica is deleted, so `lotus admin skip-without` votes for it whether or not its node runs. `lotus status` names it.
- **Cost.** Healing no longer ends the stop without an operator. A planned move that removes a voter between the command and its skip record needs that command too.
- **Tests.** `skips_a_command_without_a_replaced_voter_only_on_the_statement_of_an_operator` in `lotus-sim`, which also restarts the others. It replaces the test of the unattended skip.
  The random schedules vote for former voters as an operator would, and never for present ones. The simulator has one release, so it does not show the lost trade itself.

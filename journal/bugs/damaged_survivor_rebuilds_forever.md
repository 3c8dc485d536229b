# A forced recovery from a log that ends before its retained history never completes

Status: open

- **Found by** the independent test of the core.
- **Symptom.** Damage in an expired entry of the last entries file ends the only survivor's log before its start marker. After a forced recovery it stays `rebuilding`, although later snapshots are intact.
- **Cause.** The override continues the log where no snapshot yields a state.
- **Fixed in part.** The override [revokes that marker](snapshot_of_lost_history_replaces_book.md), so the survivor trades if it still has its entries from index 1. If retention has removed a file, it has no state, and needs a restore. Its snapshots stay as `damaged-*` files.
- **Examined, not built.** The sole voter could continue after its newest snapshot. But a snapshot has neither a term nor a configuration, so nothing shows that an earlier forced recovery has not discarded it, or ranks it against the log of another survivor.
- **Test.** `known_issue_damaged_survivor_rebuilds_forever`.

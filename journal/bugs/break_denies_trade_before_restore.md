# `break-trade` denied a trade from before a restore

Status: fixed

- **Found by** a review of the restore procedure.
- **Symptom.** The day's trade file listed a trade, and `break-trade` said that the day had no such trade.
- **Cause.** The search forgot its trade at a generation, whose ITCH session has no match number for it.
- **Fix.** The command says that the trade stands, and why it cannot be broken. Breaking it in the native feed alone would leave ITCH readers with another volume.
- **Test.** It was removed when [the break became possible](trade_before_restore_cannot_be_broken.md).

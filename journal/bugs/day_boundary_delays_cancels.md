# The last command of a day delays cancels

- **Found by** the survey of the commands' costs in `crates/lotus-ledger/src/tests/command_costs.rs`.
- **Symptom.** Cancels of lasting orders wait while the closed market starts the next ITCH session. Nothing can trade meanwhile.
- **Cause.** That session opens with every instrument and every resting order, in one command.
- **Fix.** Open. ITCH has no way to delete an order that its session has yet to add, and the opening is later recomputed from the books at that one index.
- **Test.** `known_issue_day_boundary_delays_cancels` in `lotus-ledger`, which is expected to fail.

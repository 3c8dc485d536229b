# The uncross of a deep book delays cancels in other instruments

- **Found by** the survey of the commands' costs in `crates/lotus-ledger/src/tests/command_costs.rs`.
- **Symptom.** One uncross is one command, with any number of trades.
- **Cause.** Its price, the check of the credit and its trades must see the same book and exposures.
- **Fix.** Open. A job would have to close that book to cancels, reserve the credit of its orders against other instruments, and store a half-finished uncross in snapshots.
- **Test.** `known_issue_deep_uncross_delays_cancels` in `lotus-ledger`, which is expected to fail.

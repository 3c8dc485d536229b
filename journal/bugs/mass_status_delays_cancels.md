# A mass status request delays other firms' cancels

- **Found by** the survey of the commands' costs in `crates/lotus-ledger/src/tests/command_costs.rs`.
- **Symptom.** Its partition does nothing else while it lists the session's orders. The firm's allowance bounds how often it can do that.
- **Cause.** The list is one command, so that it shows one moment and its last report can carry the request id.
- **Fix.** Open. As a job it would list orders that trade between its steps, and could lose the order that was to carry the request id. Keeping them from trading would refuse other firms' orders for a status request.
  The Rust library of 0.4.0 also takes only reports with consecutive numbers as the list, so a fill between two steps would silently shorten it. Gateways cannot page the request for the same reason.
  A job that keeps its orders from trading would also have to be completed before each cancel of that session, to keep the numbers consecutive. Its firm could then cause the same delay with one more request.
- **Test.** `known_issue_mass_status_delays_cancels` in `lotus-ledger`, which is expected to fail.

# `RiskState` has the exposure 0 for a firm without a credit limit

Status: open in the protocol, and fixed in the commands

- **Found by** an independent test.
- **Symptom.** A firm with trades and live orders got `traded_value` and `open_value` 0. `lotus order limits` and `lotus admin firms` printed that.
- **Cause.** A ledger tracks a firm's live orders only from its first credit limit on, so that other orders pay nothing for it.
- **Change.** Both commands now show no value where a 0 may mean that. These fixes of the report were rejected:
  - Tracking from the first request makes a query freeze a large firm's orders during the scan, and takes the partition's quotes off their fast path for good.
  - Summing the orders at each request is a command that grows with the firm. A monitor that polls would delay every other firm, or use up its own firm's allowance.
  - Summing only for small firms gives a value in a member's tests and 0 in production.
- **Not tried.** `traded_value` could come from `untracked_trades`, which already has it. `open_value` needs a job that sums the orders in steps while they keep trading, under rules version 5, and the same in the checker. The first alone would show a partial exposure as if it were complete.
- **Test.** `states_an_exposure_of_0_only_under_a_credit_limit` in `lotus`. `known_issue_risk_state_omits_exposure` in `lotus-ledger` is expected to fail.

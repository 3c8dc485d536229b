# `RiskState` had the exposure 0 for a firm without a credit limit

Status: fixed from rules version 5

- **Found by** an independent test.
- **Symptom.** A firm with trades and live orders got `traded_value` and `open_value` 0. `lotus order limits` and `lotus admin firms` printed that.
- **Cause.** A ledger tracked a firm's live orders only from its first credit limit on, so that other orders pay nothing for it.
- **Fix.** From rules version 5, a firm's first `SetLimit` or `RiskStatusRequest` in a partition starts the tracking too, and is answered after the same scan. Under version 4 both commands show no value where a 0 may mean that, and `lotus admin firms` still does.
- **Cost.** With over 1,024 orders in the partition, that one scan refuses the firm's orders, and those that would trade with them, for about 2 s per million. The firm's orders then pay for the tracking as under a credit limit.
  The partition leaves the direct replacement of quotes for good, as after any `SetLimit` or any login with a restricted role.
- **Rejected.**
  - Summing the orders at each request is a command that grows with the firm. A monitor that polls would delay every other firm.
  - A scan during which the orders trade needs a cursor that survives replaces and refills, and would value a stop that triggers meanwhile differently from the checker.
  - Tracking every firm costs each order a hash lookup, also where nobody asks.
- **Test.** `reports_the_exposure_of_a_firm_without_a_credit_limit_from_rules_version_5` and the case "first risk status" of `command_costs.rs` in `lotus-ledger`. The checker sums the reference books for each `RiskState`.

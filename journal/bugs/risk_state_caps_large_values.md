# `RiskState` caps large values

- **Found by** the independent test of the sizes area.
- **Symptom.** Under a credit limit of 10^16, an open value of 2.4 x 10^15 was reported as 1844674407370955.1615.
- **Cause.** The fields are 64-bit prices, and the limit had no maximum.
- **Fix.** Partial. `lotus init`, `admin set`, `admin set-limits` and `order set-limits` refuse a limit that the fields cannot hold, and from rules version 5 the ledger rejects such a `SetLimit` with `NotPermitted`.
  Stored limits still load. A value is still capped under a higher limit from a file or an earlier release, or if the exposure has grown that far without a limit. The auction quantities of the feed are capped at 2^64 - 1 in the same way. Both need wider fields.
- **Test.** `refuses_a_new_credit_limit_that_no_report_can_state_and_keeps_a_stored_one` in `lotus-config`, and `rejects_a_credit_limit_that_no_report_can_state_from_rules_version_5` in `lotus-ledger`.
  `known_issue_risk_state_caps_large_values` there removes the limit first, and is expected to fail.

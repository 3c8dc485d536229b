# A partition that is cut off during a recall does not open

Status: open

- **Found by** a review of the costs in [the design of issued days](../issued-trading-days.md).
- **Symptom.** A partition answers the recall of a schedule change and is then cut off. It stays closed until it reaches the control group, even if the recall was aborted. After an upgrade, a restore or a promotion, no partition follows its schedule until all have answered.
- **Cause.** A recall is a two-phase commit. Between its answer and the decision, a partition observes the same whether its day keeps its date or not.
- **Fix.** Open. Opening during a recall gives one day number two dates in the model of `lotus-days`. A recall starts only while every partition has a leader, which narrows the window.
- **Test.** `known_issue_recalled_day_waits_for_control_group` in `lotus-sim`, for the cut.

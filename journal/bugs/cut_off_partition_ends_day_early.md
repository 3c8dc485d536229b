# A cut-off partition expired its day orders at a postponed close

Status: fixed

- **Found by:** a review of the journal and the manual, with an independent test.
- **Symptom:** the operator postponed the close. A cut-off partition closed at the old time and expired its day orders, while the others traded on. After earlier hours it traded past the new close.
- **Cause:** other hours for the same dates committed without asking the partitions, and each follows its issued day without the control group.
- **Fix:** every change that affects an issued day is a two-phase commit with a *hold time*, [the first time at which the two plans differ](../issued-trading-days.md#a-hold-time-for-every-change-of-the-schedule).
  It fails, without any effect, unless every partition answers. A partition that has answered and misses the decision accepts only cancels from the hold time on, so it loses no order.
  `--without-partitions IDS` keeps the close postponable during an outage: the error names the silent partitions and the consequence, and the operator decides.
- **What failed:**
  - The existing recall alone. It does not restrict a day that has started, so a cut between the answer and the commit still split the venue. Cluster version 4 has only this much.
  - Closing on time but keeping the day orders. The closing auction would have traded, and the day would close twice.
- **Cost:** a change of the hours takes two recalls instead of none, and fails beside a stopped partition unless that is named. One that moves a transition into the past refuses orders for one recall.
  An abandoned command first held the whole venue for the recall's 5 s, as simulator seed 7101496 showed; such a recall now ends 250 ms after the answers. In the last second before the close, the close comes first.
- **Tests:** `other_hours.rs` in `lotus-sim` cuts a partition off at ten points of the command, for later and for earlier hours. `changes_the_hours_without_the_partitions_that_the_operator_names` runs the command.
  They replace the reproduction, which required the cut-off partition to follow hours that it never received. Three tests in `lotus-sim/src/tests/reference.rs` now name their silent partitions.

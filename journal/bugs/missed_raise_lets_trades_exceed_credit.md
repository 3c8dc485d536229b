# A partition that missed a temporary raise lets a firm trade past its credit limit

- **Found by** the independent test of the limits area.
- **Symptom.** While one partition was down, a limit of 1,000 was raised, used for 900 in another, and set back. Five seconds after its return, the firm bought 500 there.
- **Cause.** Under rules version 5, `refill_credit` repeated the request for an unchanged deficit only after a peer's `LimitCheck`. The returning partition saw no change of the limit, so it sent none.
- **Fix.** The scan repeats the request for every deficit each 200 ms, as under version 4. A back-off would leave the peer's share usable for longer.

  Cost: a venue with a deficit is not silent. Each step of the scan, one per 25 ms, ends after the account at which it has sent 64 messages.

  A peer that had logged no lower limit could still use its share until the next request arrived, which has [a fix of its own](returning_partition_uses_withdrawn_credit.md).
- **Test.** `collects_a_deficit_from_a_partition_that_has_missed_a_temporary_raise` in `crates/lotus-sim/src/tests/credit/limit_changes.rs`. Only `collects_a_deficit_from_before_the_finalization_from_a_peer_that_sends_no_check` still depends on the repetition.

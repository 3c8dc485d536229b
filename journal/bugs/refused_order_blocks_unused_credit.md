# An order that cannot be covered blocks the unused credit

- **Found by** the independent test of the controls area.
- **Symptom.** While one session retried an order that the credit could not cover, the firm's small orders in other partitions were refused too.
- **Cause.** The partition with the lower number kept all that it had collected for 2 s, and each refusal renewed that period.
- **Fix.** An uncovered need keeps credit only while gifts may still come, and it cannot take a peer's covered need away unless that would cover it. See [the allocation policy](../credit-allocation.md).
- **Test.** `accepts_a_small_order_beside_the_retries_of_one_that_cannot_be_covered` in `crates/lotus-sim/src/tests/credit/allocation.rs`.

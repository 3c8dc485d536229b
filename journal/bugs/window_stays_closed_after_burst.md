# A firm's window stayed closed after a burst

- **Found by** the independent test of the overload area.
- **Symptom.** With syncs of 35% of the deadline, 92% of a steady flow was refused for as long as it lasted.
- **Cause.** Responses counted as slow by a fixed share of the deadline, which the disk alone exceeded.
- **Fix.** If responses are still slow at the minimal window, "slow" is measured from the lowest latency since then,
  up to the whole deadline. A flood keeps the fixed share.
- **Since.** A [credit](../admission-credit.md) has replaced that window.
- **Test.** `reopens_when_the_latency_is_that_of_the_disk` in crates/lotus-gateway/src/window/tests.rs.

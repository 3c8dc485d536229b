# A firm that sends batches is refused for seconds after a fault

Status: fixed

- **Found by** the independent test of outcomes, as `frequent_bursts_keep_window_small`. It is what remains of [an earlier bug](window_stays_small_after_fault.md).
- **Symptom.** After slow commits have ended, an idle venue refuses most of a firm's bursts as `Overloaded`.
- **Cause.** The window grows by one request per eight prompt responses. It opens at once only after four order deadlines in which no request found 4 others in flight.
- **Fix.** The adaptive window is gone. The [credit](../admission-credit.md) that replaces it doubles in each round trip with prompt responses while it is reached, and ends when it is not.
- **Test.** `admits_a_whole_burst_soon_after_slow_commits_however_often_the_firm_sends` in `crates/lotus-gateway/src/window/tests.rs`.

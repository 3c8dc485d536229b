# An idle venue refused a firm's bursts for 13 s after a fault

- **Found by** the independent test of the request record.
- **Symptom.** A firm sent 50 orders per second, and 200 more at once in every second. After 1.5 s of slow commits, most of each burst got `Overloaded`.
- **Cause.** The slow responses left its window at the minimum, which grows by one request per eight responses. It opened fully only after four deadlines without any
  request, which an active firm never has.
- **Fix.** A request that finds fewer than 4 in flight, and is not part of a flood, no longer postpones that. A firm that keeps its window in use is treated as before.
- **Since.** A [credit](../admission-credit.md) has replaced that window, and ended [the rest of this bug](busy_window_recovers_slowly.md).
- **Test.** `admits_a_whole_burst_soon_after_slow_commits_however_often_the_firm_sends` in `crates/lotus-gateway/src/window/tests.rs`.

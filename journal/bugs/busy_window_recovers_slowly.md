# A firm that sends batches is refused for seconds after a fault

Status: open

- **Found by** the independent test of outcomes, as `frequent_bursts_keep_window_small`. It is what remains of [an earlier bug](window_stays_small_after_fault.md).
- **Symptom.** After slow commits have ended, an idle venue refuses most of a firm's bursts as `Overloaded`.
- **Cause.** The window grows by one request per eight prompt responses. It opens at once only after four order deadlines in which no request found 4 others in flight.
- **Not built.** Opening it after four deadlines without a slow response could also reopen a flood's window, and delay other firms. That needs the [overload measurements](../overload.md) again.
- **Test.** `known_issue_busy_window_recovers_slowly` in `crates/lotus-gateway/src/window.rs`.

# After a pause, a replica served the previous day as the current one

**Found by.** The independent test of the core area.

**Symptom.** A standby that was paused during `end-day` answered a subscription from the start of the day with the first number of
the day before.

**Cause.** Requests trusted the scheduler's last report, however old, so that a short stall rejects nothing.

**Fix.** A request for the current day, on the feed port or over SoupBinTCP, waits for a fresh report, which may reject it. A
snapshot had the same fault, and is now captured only from a replica that is current at that time.

**Test.** `serves_neither_the_previous_day_nor_its_books_after_a_stall` in `crates/lotus-sim/src/tests/feed_thread.rs`.

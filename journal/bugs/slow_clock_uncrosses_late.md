# One slow clock let a closing auction uncross hours late

- **Found by:** a lead of the independent test of the fixes of trading days, and shown in the simulator.
- **Symptom:** three of six nodes restarted a day after a crash, one with a clock that had stood still. The closing auction traded, both at an
  operator's interrupted end of day and when that clock reached the scheduled end.
- **Cause:** lateness follows the earliest clock that can be right. A [dispute](fast_clocks_end_day_after_restart.md) was detected only about
  the next transition, and an ending day has none.
- **Fix:** the leader also waits while the uncross is overdue by the median but not by that clock. It does not wait at an operator's end that it
  first hears of during its term, because the earliest clock has dated that request too.
- **Cost:** the end of the day waits up to 5 s, or 10 minutes after an operator's request, unless a clock is corrected or more nodes start.
  The auction is then abandoned, also if the two other clocks were the wrong ones.
- **Tests:** `abandons_the_auction_of_a_scheduled_end_that_only_a_slow_clock_finds_on_time`, its counterpart for an interrupted end, and
  `uncrosses_at_an_end_that_an_operator_requests_while_the_clocks_disagree` in `lotus-sim`.

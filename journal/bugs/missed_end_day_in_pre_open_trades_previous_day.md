# A partition that had missed `end-day` in pre-open opened the previous day

- **Found by:** the independent test of the fixes in the market area.
- **Symptom:** after `phase continuous`, the previous day's orders traded.
- **Cause:** a partition could not tell a missed end from the different day numbers that 0.2.0 can leave within one session, so it
  never ended an open day by itself.
- **Fix:** once one partition has committed the end that `end-day` requests, heartbeats carry that day in a number of its own, which
  0.2.0 never set. Every partition that is in that day ends it, in any phase and before it accepts an order. A scheduled end that is due
  comes first, and so does an overdue opening of that same day, which would otherwise open the next one.
- **Test:** `ends_a_day_that_an_operator_has_ended_during_an_outage` in `lotus-sim`, and
  `stays_closed_for_the_rest_of_a_day_whose_end_by_an_operator_it_has_missed` in `lotus-partition`.

# A second whole-second FIX `Logon` was refused if the member's clock was 1 s or more off

- **Found by** the independent test of the order path's fixes.
- **Symptom.** Logon, logout and a logon with a higher 34 in one second got `InvalidEpoch`, although the manual allowed it.
- **Cause.** The fraction of a whole-second epoch comes from the arrival time, limited to that second. Both logons got the same limit, and an equal epoch is refused.
- **Fix.** If 34 orders the two, the epoch exceeds the previous one by at least the difference of the numbers, in microseconds. The last 10 ms of the second are kept for that.
  The manual no longer says both that 52 must be later and that it may be equal.
- **Test.** `orders_logons_of_the_same_whole_second_by_number_whatever_the_clock_offset` in `lotus-fix`.

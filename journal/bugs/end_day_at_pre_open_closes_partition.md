# An `end-day` at the scheduled pre-open left one partition closed

- **Found by** the independent test of the core, from the code.
- **Symptom.** One partition logged the request just before the pre-open, and opened the next day. Another logged it just after, and stayed closed.
- **Cause.** Only a partition that had missed the request repeated an opening that it had applied to the previous day.
- **Fix.** A partition also repeats an opening that lies between the venue's first record of the request and its own, once another partition has opened that day. The opening must be within 5 s of the first record, so that a leader with a very slow clock reopens no other partition.
- **Test.** `opens_the_next_day_everywhere_after_an_end_by_an_operator_at_the_pre_open` in `lotus-partition`.

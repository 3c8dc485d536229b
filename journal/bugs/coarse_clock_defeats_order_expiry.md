# With a coarse FIX clock, delayed orders were accepted

- **Found by** the independent test of the FIX area.
- **Symptom.** With a clock that advances in steps of 15.6 ms, 92 of 100 orders were accepted 0.8 s after their
  `SendingTime`.
- **Cause.** A reply that seemed to precede its probe replaced the clock offset with its own, which included its
  delay.
- **Fix.** A contradiction below 50 ms raises the offset only by that amount. A larger one is a real step and still
  replaces it.
- **Test.** `takes_no_delay_for_an_offset_when_the_member_clock_is_coarse` in
  crates/lotus-fix/tests/acceptor/expiry.rs.

# A gateway failure during a FIX resend lost the requested fills

- **Found by** the independent test of the FIX area.
- **Symptom.** A standby engine asked for ten confirmed fills. The gateway died between its gap fill and the copies,
  and no later connection sent them.
- **Cause.** A rewind lowered only the connection's report numbers. The gap fill advanced the member at once, while
  the stored position stayed beyond the fills.
- **Fix.** A rewind below the confirmed position first lowers the stored outbound and report numbers, and sends its
  gap fill only when that is committed. The same path serves tag 789. Cost: such a resend waits for one commit in
  two of the session's three partitions.
- **Test.** `repeats_confirmed_reports_on_the_next_connection_after_a_gap_fill_over_them` and
  `sends_no_gap_fill_over_confirmed_reports_until_the_lower_position_is_stored` in
  crates/lotus-fix/tests/acceptor/rewinds.rs.

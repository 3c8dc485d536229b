# A fill that the FIX engine had rejected counted as confirmed

- **Found by:** the independent test of the connectors area.
- **Symptom:** A stalled engine rejected a fill whose 52 was over 2 minutes old, and answered a newer `TestRequest`. No logon repeated the fill.
- **Cause:** The acceptor ignored the member's `Reject`.
- **Fix:** A `Reject` with 373=10 discards the noted position and ends the connection, so the next one repeats the reports. A resent one does not, or no logon would last. Other reasons concern the content, which a repetition would not change.
- **Test:** `confirms_no_report_that_the_member_has_rejected_as_too_old` in `crates/lotus-fix/tests/acceptor/recovery.rs`.

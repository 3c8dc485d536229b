# A fill that the FIX engine had rejected counted as confirmed

- **Found by:** the independent test of the connectors area.
- **Symptom:** A stalled engine rejected a fill whose 52 was over 2 minutes old, and answered a newer `TestRequest`. No logon repeated the fill.
- **Cause:** The acceptor ignored the member's `Reject`.
- **Fix:** A `Reject` with 373=10 discards the noted position and ends the connection, so the next one repeats the reports. A resent one does not, or no logon would last. An application that lags by 2 minutes causes the same `Reject`. After any other `Reject` or `BusinessMessageReject` of a report, the connection continues, because ending it would lock out an engine that rejects every copy. Its confirmed position stays before that report, so the next logon repeats it. The cost is that such an engine gets a longer replay at each logon, until it accepts the report. 380=3 is exempt: the application has no use for that type. A `Logout` behind a gap ends all confirmation, because QuickFIX gap-fills a lost `Reject`.
- **Test:** `confirms_no_report_that_the_member_has_rejected_as_too_old` in `crates/lotus-fix/tests/acceptor/recovery.rs`, and `member_rejects.rs` beside it.

# After a restore, a resent FIX order got its report and also 380=0

- **Found by** the independent test of the connectors area.
- **Symptom.** 11 of 12 replayed orders also got "the outcome is not known".
- **Cause.** One `News` stopped the recording of outcomes, for all partitions.
- **Fix.** Recording continues, and only the requests of an affected partition are in doubt.
- **Test.** `doubts_only_the_requests_without_a_report_in_a_partition_whose_reports_have_expired` in
  crates/lotus-fix/tests/acceptor/recovery.rs.

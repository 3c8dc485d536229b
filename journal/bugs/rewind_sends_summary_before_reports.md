# A large FIX resend put 912=Y and message r before their reports

- **Found by** the independent test of the FIX area.
- **Symptom.** A mass status of 1,100 orders looked complete and empty after the engine had missed one of its
  messages.
- **Cause.** A rewind repeated all stored responses at once, including the summaries, and the reports followed from
  the partitions.
- **Fix.** Summaries are held until every partition has repeated its reports, and no position is confirmed
  meanwhile. That includes a summary whose last part arrives during the rewind.
- **Test.** `ends_a_rewound_list_after_its_reports_and_confirms_nothing_before` in
  crates/lotus-fix/tests/acceptor/rewinds.rs.

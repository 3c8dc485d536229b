# After a sequence reset, a copy of a live FIX order was refused

- **Found by** the independent test of the FIX area.
- **Symptom.** An order that was repeated with 43=Y after 141=Y got 380=4, although its original was live.
- **Cause.** Only a number below the `Logon`'s marked a request as earlier than the connection.
- **Fix.** A copy under a new number whose 122 precedes the `Logon` gets 380=0, also if it fills a gap.
- **Test.** `neither_executes_nor_refuses_a_copy_that_was_first_sent_before_a_reset` in
  crates/lotus-fix/tests/acceptor/recovery.rs.

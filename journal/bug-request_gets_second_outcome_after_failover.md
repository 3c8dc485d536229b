# After a failover, a FIX request got a second outcome

Status: open

- **Found by** the independent test of the FIX area.
- **Symptom.** Message r was repeated under another id, and an order that had been rejected for an unlisted symbol
  was then refused with 380=4.
- **Cause.** Both ids came from the connection's login epoch. The rejection is not journaled, so the next gateway
  found no outcome.
- **Fix.** The summary takes its id and time from its journaled reports. A resent request in an unlisted symbol is
  rejected again, under the same id. The outcome still changes if such a request was first refused, or if the
  listing has changed meanwhile; both outcomes mean that it had no effect. Only journaling every refusal would
  remove that.
- **Test.** `repeats_the_summary_of_a_mass_cancel_with_its_id_and_time` in
  crates/lotus-fix/tests/acceptor/rewinds.rs, and `repeats_the_rejection_of_an_unlisted_symbol_under_its_id` in
  crates/lotus-sim/src/tests/fix_requests.rs.
  `known_issue_request_gets_second_outcome_after_failover` shows what remains.

# After a failover, a FIX request got a second outcome

Status: open

- **Found by** the independent test of the FIX area.
- **Symptom.** Message r was repeated under another id, and an order that had been rejected for an unlisted symbol
  was then refused with 380=4.
- **Cause.** Both ids came from the connection's login epoch. The rejection is not journaled, so the next gateway
  found no outcome.
- **Fix.** The summary takes its id and time from its journaled reports. A request in an unlisted symbol is rejected,
  under the same id, wherever it would be refused, so every gateway gives the same outcome. It still changes if the
  symbol is listed or delisted between the two answers, and for a
  [cancel or status request](bug-stale_gateway_denies_live_order.md); both outcomes mean that the request had no effect. The next
  gateway cannot know which answer was sent unless each was stored first, and a refusal must also work while no
  partition can store anything.
- **Test.** `repeats_the_summary_of_a_mass_cancel_with_its_id_and_time` in
  crates/lotus-fix/tests/acceptor/rewinds.rs, and `repeats_the_rejection_of_an_unlisted_symbol_under_its_id` in
  crates/lotus-sim/src/tests/fix_requests.rs.
  `rejects_a_late_order_in_an_unlisted_symbol_before_and_after_a_failover` is in crates/lotus-fix/tests/acceptor/recovery.rs, and
  `known_issue_request_gets_second_outcome_after_failover` shows what remains.

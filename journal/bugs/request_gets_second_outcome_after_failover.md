# After a failover, a FIX request got a second outcome

- **Found by** the independent test of the FIX area.
- **Symptom.** Message r was repeated under another id, and an order that had been rejected for an unlisted symbol
  was then refused with 380=4.
- **Cause.** Both ids came from the connection's login epoch. The rejection is not journaled, so the next gateway
  found no outcome.
- **Fix.** The summary takes its id and time from its journaled reports. The leader journals the rejection of a FIX request in an
  unlisted symbol (`RejectUnlisted`), so a refusal is the only outcome of a valid message that has no report, and any gateway can
  repeat it. A first fix had each gateway predict the rejection from its listings. That failed if the symbol was listed or delisted
  between the two answers, and [for a cancel](stale_gateway_denies_live_order.md). Cost: the rejection takes a commit, appears in
  the drop copy and the exports, and has an ordinary `ExecID`. While the partition queues requests or is unavailable, the request is
  refused instead.
- **Test.** `repeats_the_summary_of_a_mass_cancel_with_its_id_and_time` in crates/lotus-fix/tests/acceptor/rewinds.rs. In
  crates/lotus-sim/src/tests/fix_requests.rs,
  `repeats_the_rejection_of_an_unlisted_symbol_under_its_id_although_it_is_listed_meanwhile` and
  `refuses_a_resent_request_without_a_report_even_in_an_unlisted_symbol`.

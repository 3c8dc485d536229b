# After a failover, a FIX request got a second outcome

Status: open

- **Found by** the independent test of the FIX area.
- **Symptom.** Message r was repeated under another id, and an order that had been rejected for an unlisted symbol
  was then refused with 380=4.
- **Cause.** The summary's id came from the connection's login epoch. The rejection is not journaled, so the next
  gateway finds no outcome.
- **Fix.** The summary takes its id and time from its journaled reports. The rejected order is still refused as
  well; both outcomes mean that it had no effect.
- **Test.** `repeats_the_summary_of_a_mass_cancel_with_its_id_and_time` in
  crates/lotus-fix/tests/acceptor/rewinds.rs.

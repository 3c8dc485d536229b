# A cancel misses its order after a lost FIX replace that reused the id of a filled order

Status: open

- **Found by** the review of [an earlier fix](resent_replace_aliases_filled_order.md), and shown in the simulator.
- **Symptom.** The order B is filled. A replace of A with the new id B is lost, and is refused when the member resends it after a new logon. The cancel of B
  was rejected as too late, and A stayed in the book. The manual lets a cancel name the `ClOrdID` of any failed and resent replace.
- **Cause.** A request without a report has no position among the reports. If the fill is after the confirmed position, the acceptor cannot tell
  whether B was still live at the replace, and assumed that it was.
- **Fix of the wrong answer.** The acceptor takes the replace for a duplicate only if a request with a higher message number has a report before the fill.
  Otherwise the cancel is refused as `Overloaded`, and one that names A works.
  - Cost: that refusal also replaces the rejection if B was live, and lasts for the connection or until an order gets the id B. Only a member that reuses a `ClOrdID` can get it.
- **The cancel cannot remove A.** Another firm's fill is not ordered with the member's messages, so both cases give the venue the same input, except for
  `OrigSendingTime`. Deciding by that makes a wrong clock cancel another order, which is the earlier bug. Nor does it help that an earlier request of the
  session has caused the fill: the old gateway can have refused the replace before it had the fill's report, and B then counts as live.
- **Tests.** `refuses_a_cancel_if_a_fill_of_its_id_may_precede_a_lost_replace` and `known_issue_lost_replace_onto_filled_id_misses_cancel` in
  `crates/lotus-sim/src/tests/fix_requests.rs`.

# A cancel misses its order after a lost FIX replace that reused the id of a filled order

Status: open

- **Found by** the review of [an earlier fix](bug-resent_replace_aliases_filled_order.md), and shown in the simulator.
- **Symptom.** The order B is filled. A replace of A with the new id B is lost, and is refused when the member resends it after a new logon. The cancel of B
  is rejected as too late, and A stays in the book. The manual lets a cancel name the `ClOrdID` of any failed and resent replace.
- **Cause.** A request without a report has no position among the reports. If the fill is after the confirmed position, the acceptor cannot tell
  whether B was still live at the replace, and assumes that it was.
- **No safe fix is known.** Another firm's fill is not ordered with the member's messages, so both cases give the venue the same input, except for
  `OrigSendingTime`. Deciding by that makes a wrong clock cancel another order, which is the earlier bug. A member that never reuses a `ClOrdID` is not affected.
- **Test.** `known_issue_lost_replace_onto_filled_id_misses_cancel` in `crates/lotus-sim/src/tests/fix_requests.rs`. It passes if the replace arrives and is rejected.

# A cancel misses its order after a lost FIX replace that reused the id of a filled order

Status: fixed. See [the final rejection](#the-final-rejection).

- **Found by** the review of [an earlier fix](resent_replace_aliases_filled_order.md), and shown in the simulator.
- **Symptom.** The order B is filled. A replace of A with the new id B is lost, and is refused when the member resends it after a new logon. The cancel of B
  was rejected as too late, and A stayed in the book. The manual lets a cancel name the `ClOrdID` of any failed and resent replace.
- **Cause.** A request without a report has no position among the reports. If the fill is after the confirmed position, the acceptor cannot tell
  whether B was still live at the replace, and assumed that it was.
- **Fix of the wrong answer.** The acceptor takes the replace for a duplicate only if a request with a higher message number has a report before the fill.
  Otherwise the cancel is refused as `Overloaded`, and one that names A works.
  - Cost: that refusal also replaces the rejection if B was live, and lasts for the connection or until an order gets the id B. Only a member that reuses a `ClOrdID` can get it.
- **Fix of the refusal.** If a request with a lower message number has caused the fill, B was free at the replace, and the cancel removes A. The replay shows that
  by the taker's report, which follows the maker's with the same sequence.
- **After another session's fill, the refusal is the right answer.** That fill is not ordered with the member's messages. If it preceded the replace, the cancel means A.
  If it followed, the cancel means B and must not remove A. Both runs give the venue the same log and the same messages, except for `OrigSendingTime`, and deciding
  by that makes a wrong clock cancel another order. The FIX manual states this refusal. Only a member that reuses a `ClOrdID`, which FIX forbids, can get it.
- **Tests.** `cancels_the_order_of_a_lost_replace_onto_an_id_that_an_earlier_request_has_filled` and `rejects_a_cancel_as_ambiguous_if_a_fill_of_its_id_may_precede_a_lost_replace` in
  `crates/lotus-sim/src/tests/fix_requests.rs`.

## Second reading

Verdict: holds in part.

- The venue cannot know whether the cancel means A, so it must not remove A, and must not say that the order is gone. The expected failure asks for the removal, and no fix exists for that.
- It does not follow that the refusal must be *retryable*. A final rejection that names the ambiguous `ClOrdID`, and states no order's status, is right in both runs. So `Overloaded` for ever has a fix.

## The final rejection

The member gets j with 380=1 and a text that names the ambiguity. It states no order's status. The gateway first derived that from the replay, which missed a cancel that reaches B through a further failed replace.
From rules version 5 [the ledger says so itself](reconnect_refuses_alias_cancel.md#the-final-refusal).

- Only the wording of a refusal changes. The cancel goes to the ledger as before, so it cannot remove another order.
- The rejection has no report. A copy that is resent on a later connection is answered like that of a refused request.
- The first version of its test was weaker than the expected failure that it replaced: `380=1` alone also matches the rejection of an order whose state is not retained, and nothing checked that A still rests.
  It now requires the text, repeats the cancel through a further failed replace, and then cancels A.

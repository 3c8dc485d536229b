# A repeated cancel removed the wrong order after a new login

Status: open

- **Found by** the independent test of the revisions area.
- **Symptom.** With A and B live from an earlier connection, one write replaced A with the id B and canceled B twice.
  The second cancel removed A.
- **Cause.** The connection did not know that B was live, so both cancels carried A as an alias before the replace was
  rejected.
- **Fix.** A second cancel of the id of an unanswered replace waits for that outcome. Cost: one commit for each such
  cancel and the requests behind it. A first cancel still removes A if B trades or is renamed between the rejection
  and the cancel, and the connection does not remember B. Holding every such cancel would bring back
  `pipelined_cancels_serialize_session`.
- **Test.** `cancels_no_other_order_when_the_cancel_of_a_duplicated_id_is_repeated` in
  crates/lotus-sim/src/tests/requests.rs. `known_issue_cancel_removes_wrong_order_after_login` shows what remains.

# No-op cancels of a duplicated id passed the allowance

- **Found by** the independent test of the cancels area.
- **Symptom.** After a replace onto a live id whose order then ended, cancels of that id were journaled beyond the
  allowance, and got the first cancel of the other order refused as a repetition.
- **Cause.** Such a link stays in the chain, because a later report can make it valid. The filter took the first live
  id of the whole chain for the cancel's order.
- **Fix.** It stops at the first link that the gateway knew as invalid.
- **Test.** `takes_no_live_order_behind_a_duplicated_id_for_the_target_of_a_cancel` in
  crates/lotus-partition/src/allowances/tests.rs.

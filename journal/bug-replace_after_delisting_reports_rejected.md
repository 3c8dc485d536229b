# A FIX replace in a delisted instrument reported a traded order as rejected

- **Found by** the independent test of the FIX area.
- **Symptom.** The replace of a partly filled order that a delisting had canceled got 39=8.
- **Cause.** The leader declines that replace without the journal, and the default state was "never entered".
- **Fix.** A replace that is declined gets 380=1, which states no order status.
- **Test.** `states_no_order_status_when_it_rejects_a_replace_without_the_journal` in
  crates/lotus-fix/tests/acceptor/recovery.rs.

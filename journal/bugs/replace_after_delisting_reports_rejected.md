# A FIX replace in a delisted instrument reported a traded order as rejected

- **Found by** the independent test of the FIX area.
- **Symptom.** The replace of a partly filled order that a delisting had canceled got 39=8.
- **Cause.** The leader declines that replace without the journal, and the default state was "never entered".
- **Fix.** A replace that is declined gets 380=1, which states no order status.
- **Test.** `repeats_the_rejection_of_an_unlisted_symbol_under_its_id_although_it_is_listed_meanwhile` in
  crates/lotus-sim/src/tests/fix_requests.rs.

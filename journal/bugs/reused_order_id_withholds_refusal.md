# A lost FIX replace onto its order's first `ClOrdID` got no refusal

- **Found by** the independent test of outcomes. It was a regression from [storing the last executed orders](lost_renumbered_copy_refuses_filled_order.md).
- **Symptom.** In one whole second, an engine entered a, replaced it by b, and lost a replace of b by a. The resend got 380=0.
- **Cause.** The resend was compared with the executed requests by tag 11 only.
- **Fix.** Tag 41, which a copy keeps too, is also compared. A request that repeats both cannot be told from a copy, and [gets no refusal](lost_fix_request_gets_no_refusal.md).
- **Test.** `refuses_a_lost_replace_onto_an_earlier_id_but_no_copy_of_an_executed_replace` in `crates/lotus-fix/tests/acceptor/recovery.rs`.

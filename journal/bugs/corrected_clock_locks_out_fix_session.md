# One order from a fast clock locked a FIX session out

- **Found by:** the independent test of the connectors area.
- **Symptom:** After the clock was corrected, every logon ended at the resend of that order, whose 52 preceded its 122.
- **Cause:** That `Reject` ended the connection before any position was confirmed, so the gap stayed.
- **Fix:** A resend that fills a gap, and whose own 52 is right, is rejected and uses up its number without a logout. That includes one with a wrong CompID, which looped in the same way.
- **Test:** `continues_after_the_resend_of_an_order_whose_original_time_was_wrong` in `crates/lotus-fix/tests/acceptor/recovery.rs`, and `closes_a_gap_with_the_resend_of_a_message_whose_comp_id_was_wrong` in `session.rs` beside it.

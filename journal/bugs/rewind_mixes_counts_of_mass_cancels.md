# A FIX rewind joined the parts of two mass requests

- **Found by** the independent test of outcomes, also as `rewind_ends_list_before_its_orders`. It was a regression from [rebuilding summaries](resend_omits_end_of_mass_request.md).
- **Symptom.** Two requests had the same `MsgSeqNum` and id, across a reset. A rewind sent one message r with a mixed count, or 912=Y before the rest of its list.
- **Cause.** The repeated outcomes were collected by number and id only.
- **Fix.** They are also collected by the first of the request's consecutive request ids.
- **Cost.** If another client's higher id in one partition interrupts that sequence, [the summary is not rebuilt](resend_omits_some_mass_summaries.md).
- **Test.** `repeats_separate_summaries_of_mass_cancels_with_equal_ids_and_numbers` in `crates/lotus-fix/tests/acceptor/rewinds.rs`.

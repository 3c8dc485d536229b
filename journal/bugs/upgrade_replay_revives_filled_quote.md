# A rolling upgrade made a FIX maker take a filled quote for live

Status: fixed

- **Found by** the independent test of the clients area.
- **Symptom.** A gateway of 0.4.0 delivered a mass quote across partitions and its fill. The next gateway, of 0.5.0, repeated both reports. The [297=10](fix_quote_outcome_follows_fills.md) was new to the maker, and the fill a duplicate that it skipped.
- **Cause.** Whether a report had a message depended on the gateway that delivered it.
- **Fix.** It now depends on the request. From cluster version 5 a gateway marks the label of each mass quote, and only a marked one gets 297=10, also in a rewind after the finalization. The marker is the label's unused side, so no encoding changes.
- **Cost.** Until the finalization, makers get the messages of 0.4.0.
- **Test.** `repeats_no_part_of_a_mass_quote_that_an_earlier_release_may_have_delivered_silently` in `crates/lotus-fix/tests/acceptor/quotes.rs`.

# A FIX maker got a fill before it knew that its quote was set

Status: fixed

- **Found by** the review of the manual.
- **Symptom.** The outcome of a mass quote across partitions followed the fill of a quote in its fastest partition, so the maker believed in a quote that had traded.
- **Cause.** [That outcome](fix_quote_outcome_follows_its_fills.md) waits for every part.
- **Fix.** Each part is acknowledged with 297=10 at the position of its report, and the maker applies that partition's entries then. The single outcome still follows. Holding the fills would hide them behind a dead partition, and 297=0 for each part would give one request several outcomes. The cost is one more message for each part. A maker that ignores 297=10 is as before.
- **Test.** `acknowledges_each_part_of_a_mass_quote_at_the_position_of_its_report` in `crates/lotus-fix/tests/acceptor/quotes.rs`. It replaces the original script, which requires the single 297=0 before the fill, and so could pass only if fills were held. A second reader found it less strict without a fill, so it now has one. The script passes on real nodes once it accepts the part's 297=10.

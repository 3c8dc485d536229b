# An archived part had trade ids that nobody was told

- **Found by** the independent test of the admitted area.
- **Symptom.** A part ended in the entries that a forced recovery renumbered. Members had the trade as `AAPL#1799426428949440`, and the export of the part as `AAPL#3`.
- **Cause.** The generation renumbers earlier entries, but is logged after the cut, where the copy ends.
- **Fix.** Archiving waits for the generation. A copy has the file `amendments` with the generations and skips that start in its entries, and `lotus journal` applies it. A replica adds the file to its older copies of the days that it still retains. Moving the boundary would have changed replays.
- **Test.** `archives_a_part_that_ends_in_the_forced_entries_with_their_new_numbers` in `lotus-sim`.

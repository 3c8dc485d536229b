# `trade-file` failed once a part of the day had been removed

- **Found by** the design of journal cuts (`live-market-operations.md`).
- **Symptom.** With `cut-journal` and retention, the trade file of the current day could not be written.
- **Cause.** The query read only the data directory.
- **Fix.** It starts in the archived parts that lead to the retained history, as a trade break does. They have no intermediate snapshots, so the node keeps the replay between two pages. The reads run on the thread of the archive directory, whose storage may hang.
- **Test.** `archives_and_removes_the_journal_before_a_cut_while_the_day_continues` in `lotus` required the failure, and now requires all rows. `finds_the_trades_of_a_day_whose_first_part_is_only_archived` in `lotus-partition` covers several pages.

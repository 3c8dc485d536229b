# The export of a piece listed a broken trade without a warning

- **Found by** the independent test of archived copies.
- **Symptom.** A trade preceded a lost gap, and its break was in `unreplayable-day-*`. The export listed the trade as standing, and said nothing.
- **Cause.** The search for later breaks did not know that prefix, and did not notice the entries that it skipped between pieces or before the end of the day.
- **Fix.** The export compares the indexes of the later copies, and warns of each range that it cannot replay, and of a missing end of the day. It names each trade whose break an unreplayable entry requests.
  - It still lists that trade. An attempt takes effect only if the instrument's state matches the one that it names, and that state depends on the lost entries, so omitting the trade could be wrong too.
  - Two similar omissions were fixed. The `-to-INDEX` piece of a full node counted as part 1, and so was not searched from later parts. Unreplayable copies of a discarded history were not set aside.
- **Tests.** `exports_no_trade_that_a_later_part_of_the_day_breaks` in `lotus`, `supersedes_an_unreplayable_copy_of_a_discarded_history` in `lotus-partition`, and `counts_the_piece_of_a_full_node_as_later_than_any_part_of_its_day` in `lotus-admin`.

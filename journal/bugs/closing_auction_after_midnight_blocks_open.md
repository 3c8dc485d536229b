# A closing auction of the first session after midnight blocks the open of that date

Status: open

- **Found by:** the independent test of the fixes of operators' tools.
- **Symptom:** a venue has traded since its creation on an earlier date. After `phase closing-auction` at 00:20, no schedule that is set within its hours opens that date.
- **Cause:** the first session's closing auction has its own date. Since [an earlier fix](corrected_schedule_reopens_after_closing_uncross.md) that also holds if a
  first schedule has ended the auction. That fix stays, because a closed day that trades again is worse than one that waits for `lotus admin phase`.
- **Attempt:** dating the auction by the venue's creation fixes this case. But a first schedule then returns an afternoon's closing auction to continuous trading,
  which fails `keeps_the_closing_auction_of_a_first_session_from_an_earlier_date_at_a_first_schedule`.
- **Test:** `known_issue_closing_auction_after_midnight_blocks_open` in `lotus-partition`, which is expected to fail.

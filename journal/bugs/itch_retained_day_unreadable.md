# The ITCH session of the oldest retained day lacked its first messages

- **Found by** the independent test of the feed area, also as itch_start_of_retained_day and itch_start_of_retained_day_expired.
- **Symptom.** No replica served the directory and the carried orders of the oldest retained day.
- **Cause.** The previous day's last entry emits them, and the retained history starts after that entry.
- **Fix.** They are recreated from the snapshot at the boundary. That is exact only if no later command of the entry changed a book, so the feed number and the message count are compared, and a leader now ends the entry after `FinishDay`. In an older log whose boundary entry also has such a command, they are reported as expired.
- **Test.** `finds_the_itch_session_of_the_oldest_retained_day_from_each_position` in `lotus-partition`.

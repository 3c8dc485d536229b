# After an outage over a scheduled day, every ITCH session had another day's number

- **Found by:** the independent test of the core under a recorded load.
- **Symptom:** on trading day 3 the session was `I000000002`, and a login to `I000000003` was rejected. The offset was permanent.
- **Cause:** sessions were counted by `FinishDay`, and `SkipDay` advanced only the day number.
- **Fix:** `SkipDay` also ends the session and opens the next, because readers take the successor of a number for its continuation.
  Release 0.2.0 left the same offset. Its logs replay unchanged, and the first end of a day in format 3 adds the missing sessions.
- **Cost:** each added session restates the book. The sessions from such an outage under 0.2.0 up to that end of a day keep their
  lower numbers, because they have been published.
- **Test:** `gives_a_skipped_day_an_itch_session_of_its_own` and
  `catches_up_with_the_days_for_which_an_earlier_release_had_no_itch_session` in `lotus-ledger`.

The simulator's checker still expected one session for each journaled end of day, and so failed cluster seeds with a skipped day, such as 880240.
It now expects one for each earlier day number.

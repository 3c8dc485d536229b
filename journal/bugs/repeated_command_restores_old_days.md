# A repeated schedule command changes the days, but not the settings

Status: fixed

- **Found by:** the independent test of the issued trading days.
- **Symptom:** a command commits and its response is lost. Another changes the schedule again. The first one's repetition then gave the days its own schedule.
- **Cause:** the receipt suppressed only the write of the settings.
- **Fix:** it suppresses the write of the days too.
- **Test:** `changes_no_day_when_a_committed_command_is_repeated_after_a_later_one` in `lotus-sim`.

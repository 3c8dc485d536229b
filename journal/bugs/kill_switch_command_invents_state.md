# `kill-switch` printed a state that it had not received

- **Found by:** the independent test of the clients area.
- **Symptom:** A risk group's release printed `is_engaged_by_firm: false` while the firm's switch was engaged.
- **Cause:** The field came from the request, because the library returned only a count.
- **Fix:** `Client::fetch_reports_everywhere` returns the reports. The command prints all three switches, and a release names those that remain engaged.
- **Test:** `prints_the_switches_that_remain_engaged_after_a_release`.

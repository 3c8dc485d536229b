# `set-limits` exited as not sent after it had applied

- **Found by:** the independent test of the clients area.
- **Symptom:** After a lost connection it exited with 1, although the limit had changed.
- **Cause:** Its last limit took the path of the queries, which maps an unknown outcome to 1 and stops at the first partition that fails.
- **Fix:** Every limit is sent like a kill switch, and the command prints the reports of the last. A failure exits with 5, or with 3 for a rejection.
- **Test:** `exits_with_an_unknown_outcome_if_a_sent_limit_is_not_answered`.

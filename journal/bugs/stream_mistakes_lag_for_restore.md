# The stream took a lagging site for a restore

- **Found by:** the independent test of the public area.
- **Symptom:** When it moved to a standby site that lacked the last printed trade, it exited and said to discard the day.
- **Cause:** Another cluster id counts as another history, in which a missing report counted as discarded.
- **Fix:** A [standby site no longer answers](stream_follows_superseded_site.md). A follower can lag in the same way after a switchover or a forced recovery, so each page says whether its replica accepts orders. If not, and its history could be an earlier state of the cursor's, the stream asks another node.
- **Test:** `takes_only_the_leader_of_another_site_for_proof_of_a_discarded_report`, `reads_only_from_the_site_that_trades_and_follows_a_switchover`.

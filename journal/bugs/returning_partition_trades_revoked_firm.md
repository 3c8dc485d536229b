# A returning partition traded a revoked firm's order

- **Found by:** the independent test of the core area.
- **Symptom:** the overdue closing auction preceded a revocation that was committed during the outage.
- **Cause:** that of `returning_partition_follows_old_schedule.md`.
- **Fix:** the same wait, which precedes both uncrosses and new orders.
- **Test:** `applies_the_changes_of_an_outage_before_any_transition_or_request` in `lotus-sim`.

# A queued `set` overwrote its correction

- **Found by:** the independent test of the fixes of operators' commands.
- **Symptom:** both waited for the directory and succeeded, and the first value was in effect.
- **Cause:** the fix of [queued_restore_undoes_revocation](queued_restore_undoes_revocation.md) omitted `set`, and the lock has no order.
- **Fix:** it fails if one of its own keys has changed since its start. A base version would also fail queued changes of different keys.
- **Test:** `confirms_only_one_of_two_queued_values_of_a_setting` in `crates/lotus/tests/members/concurrent_commands.rs`.

# Re-requests starved beyond 64 receivers

- **Found by:** the independent test of the feed area.
- **Symptom:** While 64 MoldUDP64 receivers recovered older messages at each replica, further receivers got no answer from any, far below `rerequest_rate`.
- **Cause:** A receiver kept one of 64 slots for as long as it read, in order to keep its task's result in memory. Without a slot, a request could not even share a finished task.
- **Fix:** An answered request keeps no state. Each request renews the expiry of the result that it shares. Only a request that awaits a task takes one of 1,024 slots, until that task has finished.
- **Test:** `answers_every_receiver_while_many_others_recover_old_messages` in `crates/lotus/tests/members/mold_backlog.rs`.

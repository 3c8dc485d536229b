# A FIX restart by a slow clock got filled orders refused

- **Found by** the independent test of the revisions area.
- **Symptom.** A standby whose clock was 5 s slow logged on with 34=1. The primary returned, resent its filled orders,
  and got 380=4.
- **Cause.** The time of the restart came from the standby's clock, so the primary's confirmed orders seemed to follow
  it.
- **Fix.** Each confirmation raises the checkpoint's `restart_time` to the highest `SendingTime` of the confirmed
  requests, and a restart always moves it beyond that. The encoding is unchanged. Cost: after a member's clock steps
  back, a resent request can get 380=0 instead of a refusal.
- **Test.** `refuses_no_confirmed_order_after_restarts_by_a_slower_clock` in
  crates/lotus-fix/tests/acceptor/recovery.rs.

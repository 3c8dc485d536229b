# Returning the leadership to a slow disk stopped an idle partition

Status: fixed

- **Found by** a simulation of a suspicion.
- **Symptom.** With syncs of 700 ms at its preferred leader and an order every 20 s, a partition had no leader for 550 ms about 10 s after each order.
- **Cause.** An idle standby has no lag, so the leader tried to return the leadership. The target's reservation of the term was late, but a target that has the whole log took over without one. Its vote then needed that slow sync, and the election timed out.
- **Fix.** A return is optional, so it needs the target's reservation, and otherwise ends before the leader has paused. Other hand-overs are unchanged, and so is every rule of the election.
- **Test.** `keeps_an_idle_partition_trading_while_its_preferred_leader_has_a_slow_disk` in `lotus-sim`.

# A standby that was seconds behind claimed to be current

**Found by.** The independent tests of the feed area and, as `is_current_on_delayed_replica`, of the record area.

**Symptom.** While the delay to a standby grew slowly to 3 s, its heartbeats said `is_current`, and its subscribers stayed.

**Cause.** Evidence was dated by the arrival of the leader's message, whatever its age. A busy channel also had no heartbeat that
could carry the flag.

**Fix.** Each transport heartbeat gives an upper bound on its own age, from the link's clock offset. The replica subtracts that of
the leader's link, or as the leader that of a quorum, from the lifetime of its evidence. Raft is unchanged. A channel that is not
current gets heartbeats even while it is busy. The cost is that round trips above a fifth of `election_timeout` make a quiet
replica intermittently not current.

**Test.** `reports_on_a_busy_channel_that_a_delayed_standby_is_not_current` in `crates/lotus-sim/src/tests/stale_feed.rs`.

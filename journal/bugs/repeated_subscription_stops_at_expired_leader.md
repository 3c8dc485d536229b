# A repeated subscription stopped at the first replica that lacked its start

**Found by.** The independent test of the replays.

**Symptom.** A subscription from message 1 completed at a standby. The same call 5 s later stopped the subscriber with `Expired`.

**Cause.** The first search for that message was kept, so the leader's answer counted as a repetition after its deadline.

**Fix.** Each subscription starts without a search. Python and SoupBinTCP cannot return to an earlier position.

**Test.** `searches_the_replicas_again_for_a_repeated_subscription` in `crates/lotus-client/tests/client/subscriber.rs`.

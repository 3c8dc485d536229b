# A leader that had kept its quorum in isolation traded before it fetched a kill switch

- **Found by** the independent test of the core.
- **Symptom.** A leader and one standby were cut off from seven other nodes, which then got a kill switch or `halt --all`. When the cut ended, the firm's offer was filled. 0.4.0 does the same.
- **Cause.** Only a time without a leader counted as an outage, so orders raced with the fetch of the missed records.
- **Fix.** An isolated node observes no leader. After 2 s its leader accepts nothing until the node has synchronized, as after any outage.
  Synchronizing only at the end of the isolation would not do: links return one by one, so an order can arrive before that.
- **Cost.** A leader that has been isolated for 2 s makes no scheduled transition until it returns. It served no member before either.
- **Test.** `applies_a_kill_switch_before_a_leader_that_has_kept_its_quorum_in_isolation_trades` in `lotus-sim`.

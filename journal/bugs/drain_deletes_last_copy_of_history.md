# A drain deleted the last copy of old history

Duplicate: `drain_of_dead_node_discards_history`.

- **Found by** the independent test of the admitted area.
- **Symptom.** Three drains, each with a pause of 1.5 s of the drained node, left no copy of the first entries. The drain of a dead node gave up its only copy without a warning.
- **Cause.** The replacement of an unavailable voter votes before it has the history, which preserves the quorum. The planner released a retiring replica as soon as the voters had changed, unless its node was active and the *leader* had a gap.
- **Fix.** A partition's retiring replicas stay until every target voter is ready and complete, whatever the state of their nodes. They stay peers of the group, so that a backfill asks them even if they send nothing. `drain` and `remove` name the missing history, and `remove --accept-data-loss` gives it up.
  - Cost: a drain also waits for a third voter that is down or backfilling. After an accepted loss, later removals in that partition need the option too, until retention has passed the gap. The control log has a new change, `DiscardRetiringReplicas`.
- **Tests.** `regains_history_whose_last_holder_was_drained_while_it_was_unavailable`, with the planted bug `ReleaseReplicaEarly`.

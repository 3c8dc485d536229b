# A drained node deleted its replica before the new one had the history

- **Found by** the independent test of the cluster area.
- **Symptom.** After a pause of 1.5 s, a draining node deleted its files while its replacement lacked a third of the entries.
- **Cause and fix.** Those of [the loss of the last copy](drain_deletes_last_copy_of_history.md), of which this is the first step.
- **Test.** `keeps_a_replaced_replica_until_every_voter_has_the_history`.

# A forced recovery from a replaced disk reused numbers

- **Found by** the independent test of the admitted area.
- **Symptom.** An entry reached only a standby, whose disk was then replaced. A later forced recovery from that disk gave the entry the report number and trade id of another, acknowledged trade, and no client was told.
- **Cause.** A standby counted its leader's entries as final, because no election succeeds without them. That holds for a process, not for a disk: the node can vote with another disk meanwhile.
- **Fix.** Only a process that has completed Recovery since it read its disk counts them. That shrinks the set of final entries and touches no vote. Always renumbering was rejected, because it refuses members needlessly.
  - Cost: if the survivor has restarted, entries whose commit neither its disk nor any node shows are renumbered, and members that had their reports must rebuild.
- **Tests.** `renumbers_the_tail_of_a_replaced_disk_but_not_that_of_a_running_standby`, with the planted bug `TrustStoredTail`. Two cluster scenarios had required the old behaviour of a restarted survivor; their survivor now keeps running.

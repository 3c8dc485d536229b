# Replacing three disks by the manual's rule lost the closed days

- **Found by:** the independent test of the operator's tools.
- **Symptom:** Each exchange outlasted `heal_delay`. Every node was ready while the three new voters still backfilled, so the rule allowed the next disk, and all full copies were erased.
- **Cause:** `/ready` exempts the voter that [healing](healing_withdraws_gateway.md) has added, and a [retiring replica](returned_node_never_becomes_ready.md). The rule relied on the old node being listed as dead, but that had returned with an empty disk.
- **Fix:** A node is not ready while it has a retiring replica of a partition that has lost its data, or has a gap which a voter could fill. That replica is released only once the target voters hold the history. So the node whose copy was erased is unready until that copy exists again, on it or on its successor.
- **Cost:** That node gets no new members meanwhile. Beside a dead voter without a replacement, that lasts until the dead one is back or replaced. A node that returns with its data is ready at once, as before.
- **Rejected:** Making the successor unready takes a healthy gateway out of service during every healing.
- **Test:** `is_not_ready_with_an_emptied_retiring_replica_until_its_successor_has_the_history`.

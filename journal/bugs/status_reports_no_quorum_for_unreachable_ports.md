# `lotus status` reports no quorum when it only cannot reach admin ports

Status: fixed

- **Symptom.** With two admin ports of a trading cluster blocked, it printed that the nodes were down and that there was no quorum.
- **Cause.** A node that did not answer counted as down.
- **Fix.** A node is `down` only if its port refuses connections and no node that answers has a link to it. If the other silent nodes and their followers
  could be a quorum, the partition is "unknown from here", in `--json` and in the console too. The peers' suspicion alone is not enough: the operator may be on the minority's side of a cut.
- **Tests.** `reports_partitions_as_unknown_if_only_the_admin_ports_are_unreachable`.

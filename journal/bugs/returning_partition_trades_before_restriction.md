# A returning partition traded before a halt or kill switch that had timed out

Status: open. The account below did not end it: a firm trades although a kill switch for it waits on a node, and takes effect when that returns. `tests/known-issues/admitted/returning_partition_trades_before_restriction.py` is expected to fail.

- **Found by** the review of [restrictions](../operator-command-order.md).
- **Symptom.** A partition is down, and the control group has no quorum. `halt --all` or `kill-switch engage` times out. The partition returns
  and trades, for example by uncrossing its closing auction, until the control group has recorded the command. `lotus status` was silent.
- **Cause.** Only records were copied into ledgers. A change without a record was in the memory of the nodes that had received the command.
- **Fix.** Such a change is a *pending value*: its node writes it to `pending-state`, sends it with each answer to a synchronizing peer, and
  proposes it in the partitions that it leads. A leader acts only once its ledger has the values that its node had after the outage. A majority
  is no longer enough at once, because one node can have the only copy: the wait lasts until all members have answered, or 0.5 s. `lotus status`
  names the partitions that lack a restriction. It asks twice, so that a node which has missed a release causes no warning.
- **What no design can add.** Suppose that every node with the command is silent. The partition observes the same as when those nodes are dead
  and no command was given, and then it must trade. The command has failed with "not confirmed" in that case.
- **Cost.** A partition that returns from an outage while a member is down trades 0.5 s later. Failovers do not wait.
- **Tests.** `uncrosses_nothing_after_an_outage_in_which_a_restriction_reached_one_node` in `lotus-sim`, and
  `shows_a_kill_switch_in_the_status_until_every_partition_has_confirmed_it`.

## Second reading

Verdict: holds.

- The two returning replicas have the same disks and messages with and without the command. Without it they are a quorum with their disks beside one dead node, and must trade, so they cannot wait for that node.
- The command cannot store the change on a second node, because none runs, and it reports no success.
- Discarding the pending value would make the trade agree with a failed command, but the firm would then also trade after the node's return.

# Wrong clocks can move a transition if all running nodes restart while others are down

Status: open

- **Found by:** the fix of [`fast_clocks_end_day_after_restart`](fast_clocks_end_day_after_restart.md), whose remainder this is.
- **Symptom:** three of six nodes restart, two of them with slow clocks, and trade after the close. If all running nodes have equally fast
  clocks, as three of seven can, they end the day early.
- **Cause:** the wrong clocks are a minority of the cluster's, but a majority of those that the nodes can know.
- **Fix:** none keeps both this guarantee and P3. Nodes that agree observe the same whether all are right or all are wrong. Nodes that read
  T, T and T + D observe the same whether one clock is fast or two are slow, and so do two nodes of three that read T and T + D. Refusing
  orders there would let one fast clock stop a partition that has lost only one replica, which is far likelier. Stored offsets do not
  decide it, because either case can arise while the nodes are down.
- **Test:** `known_issue_wrong_clocks_prevail_after_restart` in `lotus-sim` is expected to fail.

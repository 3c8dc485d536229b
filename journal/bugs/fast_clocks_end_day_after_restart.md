# Two fast clocks ended the day if their nodes restarted while half of the nodes were down

- **Found by:** the review of `two_fast_clocks_end_day.md`.
- **Symptom:** three of six nodes restarted, two of them with fast clocks, and ended the day. The guarantee covers any minority of wrong clocks.
- **Cause:** the median includes only the clocks that the node or a peer has heard, and all three had restarted at once.
- **First assessment:** no fix. Three nodes that read T + D, T + D and T observe the same whether two clocks are fast by D or the third
  is slow by D. Following the earliest clock only exchanges the two cases, and lets one slow clock keep a market open after its close.
- **Fix:** that assumed that a partition must either make the transition or trade. It now does neither while the two readings differ on it.
  Timestamps and transitions follow the earliest clock that can be right: fewer than half of the members' clocks are known to be later, and it
  does not precede a log's time. Requests are refused once the median has reached the next transition. With all clocks known, the two are the same.
- **Cost:** if the third clock was the wrong one, and slow by less than the time since the last entry, transitions are late by its error, with
  refusals meanwhile. A correction or one more node ends that. [Other cases remain](wrong_clocks_prevail_after_restart.md).
- **Tests:** `neither_ends_the_day_nor_trades_while_restarted_nodes_disagree_on_the_time` and
  `ends_the_day_on_time_when_one_restarted_clock_is_fast_or_precedes_the_log` in `lotus-sim`.

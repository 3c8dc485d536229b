# Two fast clocks end the day if their nodes restart while half of the nodes are down

Status: open

- **Found by:** the review of `bug-two_fast_clocks_end_day.md`.
- **Symptom:** three of six nodes restart, two of them with fast clocks, and end the day. The guarantee covers any minority of wrong clocks.
- **Cause:** the median includes only the clocks that the node or a peer has heard, and all three restart at once.
- **Fix:** none can keep the guarantee. Three nodes that read T + D, T + D and T observe the same whether two clocks are fast by D or
  the third is slow by D, and both are minorities of six. A transition between the two readings is early in the first case if they make
  it, and late in the second if they do not. Counting unheard clocks as early for good would only exchange the two, and let a single
  slow clock keep a market open after its close. Stored offsets do not decide it, because either case can arise while the nodes are
  down. [Restarts in turn](bug-restarts_in_turn_forget_clocks.md) are fixed.
- **Test:** `known_issue_fast_clocks_end_day_after_restart` in `lotus-sim` is expected to fail.

# A scheduled market stopped after a restart of half of the nodes

Status: fixed

- **Found by:** a review of the journal and the manual, with an independent test.
- **Symptom:** all six nodes crashed, and three returned with right clocks and the quorums of a partition and of the control group. The partition refused orders.
- **Cause:** a stage needed more than half of all members' clocks. The guarantee covers a minority of wrong clocks, so half of the clocks already include a right one.
- **Fix:** if exactly half of the clocks are known, their range brackets the true time, and a stage applies while all of them show it. That starts 3 s after a node's start, so that the others can connect first.
- **Cost:** three equally wrong clocks of six now decide while the other three nodes are down. They are no minority.
- **Fewer than half cannot decide.** Three of seven nodes boot and read 17:00. In one run that is right, and the day must end. In the other it is 11:00, these three are the wrong minority, and the guarantee
  forbids ending the day. They observe the same, so the market waits, as the guarantee says, until another node or an operator's phase arrives.
- **Tests:** `follows_the_schedule_by_the_equal_clocks_of_half_of_the_nodes` in `lotus-sim`, and `brackets_the_true_time_whenever_the_wrong_clocks_are_a_minority`. Four tests had used the bug to make
  a market wait; they now have seven nodes, or a wrong clock.

# A resumed node reported an outage of 3 s as 5 ms

- **Found by** the independent test of the connectors area.
- **Symptom.** Two of three nodes were paused. One resumed, won the election, and recorded a short outage.
- **Cause.** It dated the loss of the leader from when it noticed it.
- **Fix.** A node that notices the loss within 1 s of a pause counts from the pause's start, and says that the figure is an upper bound.
- **Test.** `includes_its_own_pause_in_the_outage_that_a_resumed_node_reports` in `lotus-sim`.

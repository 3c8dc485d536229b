# The console showed an outage after its end, and understated another

- **Found by** the independent test of the console area.
- **Symptom.** After a pause, the header said that two partitions were not trading, 1.3 s after they had resumed. An outage through a lost quorum read 0.6 s short.
- **Cause.** The poller waited 800 ms for the paused node, and then published what the others had answered before that wait. A leader that had lost its quorum dated the outage from its step-down, which follows the failure timeout and a grace period.
- **Fix.** After a round of over 100 ms, the poller asks the nodes that answered again, which costs each one more status request per second. The outage starts when a majority of the voters was last in contact. The page still refreshes once a second, so it can be that old.
- **Tests.** `shows_what_has_changed_while_it_waited_for_a_silent_node`, `dates_an_outage_from_the_loss_of_the_quorum_and_not_from_the_step_down`.

# A slow leader kept its partitions for 2 s under bursty load

- **Found by** the independent test of the core. It is a regression of [the diagnosis of congestion](../network-congestion.md), and was never released.
- **Symptom.** The load alternated between 45,000 and 15,000 orders/s. A delay of 15 ms on the leader's links that began during a burst was taken for congestion for 2.1 s, against P3's 1 s. 0.4.0 took 0.2 s.
- **Cause.** Any rise of the traffic explains an impairment, and only `MAX_ISOLATED_CONGESTION` ended that. Its 2 s were chosen without regard to P3.
- **Fix.** It is 0.5 s. The credits shorten a queue between the nodes within that time, which restarts the count, whereas refusals do not change a fault's delay.
  Not built: ignoring a rise to a rate that the links have just carried. That would shorten the bursty case, but not the first rise of a day, which needs the bound anyway.
- **Cost.** A node that alone stays saturated for 0.5 s hands over its leaderships. The simulator's overloads of one leader and of the whole network still move no session.
- **Tests.** `confirms_a_fault_within_a_second_although_the_risen_traffic_never_falls` in `lotus-transport`, and `leaves_a_node_whose_links_become_slow_while_the_traffic_rises` in `lotus-sim`, whose limits fell from 2.2 and 2.4 s to 0.6 and 0.75 s.

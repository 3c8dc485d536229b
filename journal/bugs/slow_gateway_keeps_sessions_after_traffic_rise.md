# A node that became slow after a rise of its traffic never moved its sessions

- **Found by** the independent test of the core. It is a regression of [the diagnosis of congestion](../network-congestion.md), and was never released.
- **Symptom.** The load rose from 15,000 to 54,000 orders/s, and 0.1 s later one node's peer links got a delay. The node refused all orders of its sessions for the 20 s observed, and sent no `Move`.
- **Cause.** A probable fault was confirmed only once the node's traffic had fallen by an eighth. A gateway's input does not fall when its node hands over leaderships, or leads nothing.
- **Fix.** That condition is removed. A node that alone stays impaired after the hand-over cannot serve its sessions whatever the cause, and the others can. That was [wrong for one member's flood](uneven_overload_moves_sessions_once.md), which follows its session.
- **Test.** `confirms_a_fault_within_a_second_although_the_risen_traffic_never_falls` in `lotus-transport`. Its second assertion failed with `ProbableFault`.

# A gateway that one member saturates moves its sessions

Status: narrowed

- **Found by** the independent test of the fix of [a slow gateway that kept its sessions](slow_gateway_keeps_sessions_after_traffic_rise.md). That fix caused it; 0.4.0 moves far more sessions.
- **Symptom.** One of six sessions sent 90% of 40,000 orders/s over links of 30 Mbit/s. Each gateway in turn logged out all of its sessions, 9 to 31 times in 12 s.
- **Cause.** No credit limits what a member sends, so the queue stays. The gateway alone is impaired, at a risen traffic, exactly as after a fault that begins with a rise.
- **Fix of the cascade.** The first move is an experiment, and the next node sees its result. If its own traffic rises and its links become impaired within 2 s after a peer became degraded, it keeps its sessions while that traffic lasts.
  Cost: a second node that really becomes slow in those 2 s keeps its sessions too, until its traffic falls. It still hands over its leaderships, and the libraries leave by their own rule.
- **What remains.** The first gateway moves its sessions once. Two options are untried:
  - Treating lost packets as evidence of load. A lossy link would then keep its sessions for good after a rise, which was the earlier bug.
  - Reading no member's input for a few heartbeats. That would tell the two cases apart, but delays cancels in both.
- **Tests.** `keeps_its_sessions_if_the_work_of_a_degraded_peer_has_saturated_it` and `confirms_a_fault_beside_a_degraded_peer_if_its_work_cannot_be_the_cause` in `lotus-transport`. `known_issue_uneven_overload_moves_sessions_once` there shows the first move.

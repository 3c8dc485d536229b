# A cut-off side with half of the partitions serves a revoked login

Status: open

- **Found by** a review of [the logins of a minority](healthy_partitions_refuse_all_logins.md), and shown in the simulator.
- **Symptom.** A cut leaves each side a quorum of half of the partitions. The side with the control group revokes a firm, and that command fails as unconfirmed. The firm still logs in on the other side until the cut ends. 0.4.0 has the same rule.
- **Cause.** Such a side is not isolated, so that a venue keeps trading when the other half of its nodes is dead. It observes the same in both cases.
- **Fix.** None was tried. Requiring the control group's quorum would fix it, and bring back the stop of healthy partitions when half of the nodes die.
- **Test.** `known_issue_half_of_partitions_serve_revoked_login` in `lotus-sim`.

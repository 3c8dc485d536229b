# Flapping node delays orders

Status: fixed

- **Found by** the cluster seed 7026625 at `45682ad7`.
- **Symptom.** A node whose links were cut for 45 of every 65 ms kept its sessions, and 332 of 1,500 orders missed the deadline.
- **Cause.** Such a cut is too short for a suspicion. A node leaves service only when peers in two zones find it erratic, and a peer counted stalls only on a busy link.
  After the first election one node led every partition, so the link between the two others was idle and there was only one witness.
  A stuttering process had the same gap.
- **Fix.** A node that sees a second stall on a busy link tells the others. They probe their links to that peer for 200 ms, and one stall that they observe themselves confirms the report.
  A single stall adds no traffic, and a reporter that is itself the cause gets no confirmation.
- **Test.** `moves_sessions_from_a_flapping_or_stuttering_node_that_has_one_busy_link`.

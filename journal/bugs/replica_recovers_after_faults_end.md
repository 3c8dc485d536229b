# A replica was still recovering 20 s after the faults had ended

Status: fixed

- **Found by** the cluster seed 7021709.
- **Symptom.** After two disks of a group had been wiped, their nodes were not ready within the simulator's 20 s.
- **Cause.** The check, not the replicas. Both had finished Recovery within 0.2 s, and backfilled without a pause or a repeated request: about 80 chunks per second each.
  The seed has chunks of 3.7 kB, jobs of up to 10 ms, and a snapshot of 24 kB for every 80 entries. At the timeout, 495 and 1,410 of about 12,000 entries remained.
  A backfill's duration grows with the history, and this seed had traded for 20 s.
- **Wrong guess.** That the two incomplete replicas asked each other forever. Every request went to the complete one.
- **Fix.** A wait gets another period only if the last has fetched a quarter of the missing entries. A stall, or a replica that waits for anything else, fails at 20 s as before.
- **Second reading.** The check was wrong, and the replicas were right. Its first replacement was weaker than stated, however: any backfill that advanced also excused a partition without a leader, or a replica in Recovery.
  A further period now requires that every node runs, every replica has recovered and every partition has a leader. Seed 7021709 passes.
- **Test.** `outlasts_a_timeout_only_while_a_backfill_advances`.

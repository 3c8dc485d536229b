# A control leader with a hung disk healed nothing

- **Found by** the independent test of the record of requests.
- **Symptom.** The control leader's disk hung, and another node of its zone died. With a `heal_delay` of 2 s, nothing was healed in 40 s.
- **Cause.** The planner waited in `JobQueue::Bulk` behind a hung file job. Without a plan the control group wrote nothing, so it never noticed the disk.
- **Fix.** The planner has its own queue, in which no job uses a disk. Its changes commit on the other voters.
  Cost: one more thread in each node.
- **Test.** `plans_a_repair_while_a_file_job_of_the_control_leader_hangs` in `crates/lotus-sim/src/tests/hung_disks.rs`.

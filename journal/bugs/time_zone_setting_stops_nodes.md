# An accepted time zone stopped the nodes that lacked it

**Found by.** The independent test of the access area.

**Symptom.** After `schedule.time_zone=US/Eastern`, two nodes without that name exited, also at each restart.

**Cause.** Each machine resolved the name only in its own database.

**Fix.** A node falls back to the database in the binary, and commands accept a new name only if that one has it. The
machine's database stays first, because it gets new rules without a release, and because a stored name may exist only
there.

**Test.** `accepts_a_time_zone_only_if_every_machine_knows_it` in `crates/lotus/tests/members/deployment.rs`.

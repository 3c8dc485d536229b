# The leader of a quiet partition stayed with a hung disk

**Found by.** The independent test of the storage area.

**Symptom.** A session that needed a replay had every order refused for 60 s.

**Cause.** A tick counted towards a stall only if the commit index advanced in it, and refused orders commit nothing.

**Fix.** A tick with an overdue write also counts while every entry is committed and this disk lacks one, or has not completed a
probe. A replay that waits for its job requests such probes. When all disks stall under load, entries stay uncommitted, so no
leader moves. Safety does not depend on this: it changes only when a replica writes its unchanged state and when it starts a
hand-over, and the group simulation already does both at random times.

**Test.** Both tests in `crates/lotus-sim/src/tests/hung_disks.rs`.

# A local restore failed for a venue with a unicast MoldUDP64 line

**Found by.** The independent test of the manual area.

**Symptom.** `lotus restore` said that a loopback node cannot reach the line's destination, in a file that was never
written.

**Cause.** The local cluster got the old machines' node settings unchanged.

**Fix.** The restore removes each destination that loopback cannot reach, and names it. The other node settings do not
depend on addresses.

**Test.** `restores_a_local_cluster_without_the_destinations_that_it_cannot_reach` in
`crates/lotus/tests/members/storage/copies.rs`.

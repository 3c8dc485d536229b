# The upgrade's rolling restart stranded a node while the other site was down

- **Found by** the independent test of the procedures area.
- **Symptom.** The node served nothing, the command timed out, and nothing said why.
- **Cause.** Before cluster version 5 no peer passes its confirmation on, and the commands named only a site whose nodes all wait.
- **Fix.** `rolling-restart` passes it on, if some partition trades and all nodes know the same other site. `lotus status` names the nodes that wait.
- **Test.** `gives_a_new_standby_site_the_version_of_the_primary_and_finalizes_both_together` in crates/lotus/tests/members/standby/rejoin.rs.

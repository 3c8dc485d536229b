# One cut-off node blocked every change of reference data

- **Found by:** the independent test of the admitted area, and those of the access (`cut_off_node_blocks_revocation`) and manual
  areas.
- **Symptom:** With the last node cut off from its peers, `revoke-login` timed out and the login kept trading. With another node
  cut off, the change committed but the command failed.
- **Cause:** Every retry chose the same node, and the final wait included a node that could not learn the change.
- **Fix:** The command prefers connected nodes, and tries each node once before it repeats one. An isolated node that lacks the
  change is reported like one that does not answer; it accepts no order login.
- **Test:** `revokes_a_login_while_the_first_or_last_node_is_cut_off` in `crates/lotus/tests/members/reference_data.rs`.

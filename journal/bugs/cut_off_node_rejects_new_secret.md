# A cut-off node rejected a new secret permanently

- **Found by:** the independent test of the feed area.
- **Symptom:** After `replace-secret`, clients stopped at the cut-off node with "the secret is wrong", and tried no other node.
- **Cause:** A node that had once caught up kept giving the permanent answer `BadCredentials`.
- **Fix:** An isolated node answers a failed authentication with `Move`, or with the SoupBinTCP rejection `S`. Contact with the
  control group is not the test, because logins must work without it. Cost: a wrong secret is named only by a connected node.
- **Test:** `sends_an_unknown_secret_to_another_node_while_cut_off` in `crates/lotus/tests/members/reference_data.rs`.

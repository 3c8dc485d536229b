# The old site traded again after a promotion in the middle of a rotation

- **Found by** the independent test of the site area.
- **Symptom.** Both sites were connected, and both filled the same order.
- **Cause.** The old site sent only its new admin secret, which the promoted site refused. It ignored the higher epoch in that site's own requests.
- **Fix.** A request whose epoch is higher by at least 2 supersedes the site. One more is a switchover, and the comparison is repeated with each later record, because a node may have missed several.
  Nodes and commands try each accepted secret at the other site. `promote` and `rejoin` take a refused secret for a running site. The old site also [waits at its start](cut_off_site_keeps_trading.md).
- **Test.** `is_superseded_by_a_request_of_a_promoted_site_but_not_of_one_that_hands_over` in crates/lotus-sim/src/tests/site_promotions.rs, and `reaches_the_other_site_during_a_rotation_and_takes_a_refused_secret_for_a_running_site` in crates/lotus/tests/members/standby/secrets.rs.

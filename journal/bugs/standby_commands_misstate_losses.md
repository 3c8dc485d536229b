# `rejoin` and `promote` misstated what was lost

Status: fixed. Found by a review that combined promotions on real processes.

1. A second `rejoin` applied the old site's position to the new site's journal, and listed surviving
   trades as lost.
2. After an interrupted switchover and a promotion of each site in turn, `rejoin` exported nothing,
   because it looked for exactly the sealed epoch. Any later epoch is lost too.
3. `promote` on an outdated primary printed that it had lost nothing, and changed nothing. It now
   fails unless the other site answers.
4. That primary could not supersede a promoted site that was down. Adding 2 to its epoch gives the other's, which stops both, and
   any fixed step loses to a site that was promoted again. The epoch is now the operator's wall time. A wrong clock can
   select the wrong winner, but never two. A repeated command cannot be told from a new promotion, hence `--supersede`.
5. `promote` cleared a divergence, and claimed every request before some time. It now refuses without `--accept-divergence`, and claims no time.
6. `rejoin` said "you can delete" when it had exported nothing, as after `create --replace`.
7. After a site's second promotion, `rejoin` omitted what its first had lost, because a ledger kept only its last activation.
8. After a forced recovery of the old site, `rejoin` omitted its new entries up to the index that the other site had copied. The export now also starts at that fork.

A ledger now keeps every promotion with the site that it superseded, and `rejoin` exports from the first that names the old site. That also fixes the first case.
The tests are in `crates/lotus/tests/members/standby/mod.rs`, and those of cases 2 and 8 in `crates/lotus-sim/src/tests/sites.rs`.

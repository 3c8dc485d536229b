# `rejoin` and `promote` misstated what was lost

Status: fixed. Found by a review that combined promotions on real processes.

1. A second `rejoin` applied the old site's position to the new site's journal, and listed surviving
   trades as lost. It now exports only from a site that is older than the promotion.
2. After an interrupted switchover and a promotion of each site in turn, `rejoin` exported nothing,
   because it looked for exactly the sealed epoch. Any later epoch is lost too.
3. `promote` on an outdated primary printed that it had lost nothing, and changed nothing. It now
   fails unless the other site answers. It still cannot supersede a promoted site that is down.

Only the first has a regression test, in the two-site test of `crates/lotus/tests/members`.

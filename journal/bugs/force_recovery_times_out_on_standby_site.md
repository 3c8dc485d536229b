# `force-recovery --majority-lost` timed out on a standby site

Status: fixed.

The command waited for each partition's generation, which a following partition never starts. It failed after 60 s although the recovery had succeeded.
A leader that follows the other site now counts as resumed.

Test: `forces_the_recovery_of_a_standby_site_which_then_asks_for_a_rejoin`.

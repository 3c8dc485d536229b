# A promotion from a machine with a slow clock lost to the site that it had superseded

- **Found by** the independent test of the admitted limits.
- **Symptom.** The superseded site returned and stopped the one that traded.
- **Cause.** The epoch was the operator's wall time.
- **Fix.** `--supersede` adds 2^42, which exceeds any time. A plain promotion puts the time into the low 42 bits, so that two of them stay ordered after such a step, and takes the latest clock of the operator and the nodes.
  The order is then right whenever each `--supersede` answers one promotion of the other site. One that answers none wins against that site's next promotion: without clocks, the two sites cannot tell which came first.
- **Test.** `orders_alternating_promotions_although_each_clock_is_slower_than_the_last` in crates/lotus-node/src/site/record.rs, and `supersedes_a_promotion_whose_clock_was_five_minutes_ahead_of_every_other` in crates/lotus/tests/members/standby/claims.rs. The original script waits until the restarted site is ready before it promotes it, which [no longer happens](cut_off_site_keeps_trading.md); it passes without that wait.

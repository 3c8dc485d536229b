# A cancel of an alias got `UnknownOrder` for a live order

Status: fixed

- **Found by** the cluster seeds 7003199, 7015917, 7019930 and 7022610 at `45682ad7`. No release had it.
- **Symptom.** Order 1 is live. An immediate order 2 is sent, and then the replaces from 1 to 2 and from 2 to 3 are refused. A cancel of 3 got `UnknownOrder`.
- **Cause.** `Accepted` ends the request of order 2, so the report that ends the order seemed to follow both replaces. It exhausted the second
  link, and that exhausted the first, which was valid. The model test had the case, but too rarely: its 6,000 runs share one mix of steps, and check only when they draw a cancel.
- **Wrong guess.** The first suspect was `record_absent_ids`, which is [another bug](slow_reader_loses_alias.md).
- **Fix.** The loss of an id exhausts a link only if that id stands for no other order.
- **Tests.** In `crates/lotus-gateway/src/aliases/ledger_tests.rs`, `cancels_the_order_of_refused_replaces_that_reuse_the_id_of_an_immediate_order`, and
  `keeps_every_alias_of_a_live_order_after_each_step_of_short_histories`. The latter draws a new mix for each run and checks every alias after every step. Its seed 4477 found the bug.
  With the fix, a million of its seeds pass. The four cluster seeds passed at that commit with a first form of it, which checked each link and exceeded the budget of an activation.

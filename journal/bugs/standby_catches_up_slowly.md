# A standby site gains little while the load continues

Status: open

- **Found by** the measurements of [the standby site](../standby-site.md#on-separate-machines).
- **Symptom.** After a cut of 60 s, the standby gained little until the load ended, and its leaders handed over 123 times. With four cores for each node, its lag reached 4.4 s without a cut.
- **Cause.** Not established. A leader that follows counts as ineligible after 200 ms of apply lag, and its successor fetches the batch again.
- **Fix.** Open. Exempting such a leader removed the hand-overs but gained no clear time, and was dropped.
- **Test.** The optional known-issue script `standby_catches_up_slowly.py` **has not shown the bug**. It pauses the site for 20 s, and measures the lag 40 s later. That was 69 ms at 100,000 requests/s with one CPU for each site, and 92 ms at 200,000 on four shared CPUs. The original had 1 million requests/s on separate machines.
  `known_issue_standby_catches_up_slowly` in crates/lotus-sim/src/tests/sites.rs shows a hand-over during a catch-up on equally slow nodes, but not the rate.

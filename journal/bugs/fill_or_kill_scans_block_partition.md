# Fill-or-kill checks blocked a partition

- **Found by:** the independent tests of the overload area and, as `killed_orders_saturate_partition`, the access area.
- **Symptom:** one session within its limits stopped a partition for 4 to 6 s at a time.
- **Cause:** a check walks the queue up to the firm's own order, and only events were charged.
- **Fix:** such a check costs one event per 8 orders of that queue, even if the order is rejected. The actual visits
  depend on a cache that snapshots omit, so charging those would make replicas diverge. Each level now counts its
  orders. It is a rule of format 3; earlier logs replay unchanged.
- **Test:** `charges_a_fill_or_kill_order_for_the_queue_that_it_may_scan_whatever_is_cached` in `lotus-ledger`. It runs
  under the rules of both formats, and asserts the defect for format 2.
- **A later failure.** The access area's case once had a median of 6.0 ms on a loaded host, against its limit of 5 ms. That did not recur in seven runs of a debug
  build beside busy loops, three of them on one CPU. Their medians were 1.0 to 1.8 ms, and 0.7 to 1.5 ms without the trigger, so the partition is not saturated.
  The maxima differ: 26 to 105 ms against 11 to 29 ms. The scans that the allowance permits at once are the likely cause, which was not isolated.

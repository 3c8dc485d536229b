# A throttled mass cancel never completed

- **Found by** the independent test of the FIX area.
- **Symptom.** 500 retries after `retry_after_us` were all throttled, and the order in the last partition stayed.
- **Cause.** Each partition's part was throttled alone, and the reported time was that of one token, which the retry
  spent on partition 0.
- **Fix.** FIX admits all parts or none. In both protocols, the time and the burst of a wildcard request cover every
  partition.
- **Test.** `throttles_all_parts_of_a_mass_cancel_or_none` in crates/lotus-sim/src/tests/fix_requests.rs, and
  `admits_the_parts_of_all_partitions_after_the_delay_of_one_refused_part` in crates/lotus-gateway/src/throttle.rs.

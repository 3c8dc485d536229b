# A forced recovery can discard a survivor's later snapshot

Status: open

- **Found by** group seed 21,000,032,324. It fails at `831df28b` too, and has not been shown on real processes.
- **Symptom.** One replica is lost for good, and the second has an empty disk. The third has a damaged log that ends at entry 24, and has just received the snapshot at 36 in a catch-up. It crashes 15 ms after the override.
  The recovery continues from entry 24 and discards the snapshot, although it promises to lose only what no reachable replica holds.
- **Cause.** Not established. From the trace, the restarted replica follows the stored override with `DiscardSnapshots(24)`. Whether the crash is needed was not tried.
- **Fix.** None was tried.
- **Test.** `known_issue_crash_in_forced_recovery_discards_snapshot` in `lotus-replication` runs that seed.

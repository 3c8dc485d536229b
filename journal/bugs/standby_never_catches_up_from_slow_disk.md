# A standby site never caught up from a slow disk

- **Found by** the independent audit.
- **Symptom.** No entry arrived once the primary needed over 1 s to read 8 MiB, and nothing was logged.
- **Cause.** The source read a whole batch before its response header, for which the standby waits 1 s.
- **Fix.** It reads in steps that start at 128 KiB and double, and answers after 250 ms with what it has. The standby logs the first failure of each series.
- **Test.** `answers_within_the_timeout_from_a_disk_that_reads_one_megabyte_per_second` in crates/lotus/src/commands/node/admin/site.rs. The original script expects one entry for each mass quote. A busy machine puts several into one, and the script then fails although the standby has caught up, in 3.5 s.

A second reader found the test less strict than the script: it covers one `read_batch`, without the HTTP timeout or a catch-up. The script's fixed threshold of entries is what fails on a busy host.
`catches_up_from_a_disk_that_needs_longer_for_the_backlog_than_for_a_timeout` now runs the whole catch-up on real processes, with the script's delayed reads, and waits for the lag instead.

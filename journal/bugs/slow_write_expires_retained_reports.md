# A replay skipped reports during one slow write at the only replica that retained them

- **Found by** the independent test of the replay and client fixes.
- **Symptom.** With unequal `retained_days` and writes of 1.5 s at that replica, logins got `ReportsExpired` at once.
- **Cause.** The replica declared its reports expired as soon as one write was overdue.
- **Fix.** It does so only after its disk has hung for 4 s, the limit for an unreachable replica.
- **Cost.** A replay from an expired position waits that much longer after such a disk hangs.
- **Test.** `replays_the_reports_that_only_a_hung_disk_retains_unless_it_stays_hung` in `crates/lotus-sim/src/tests/retention.rs`.

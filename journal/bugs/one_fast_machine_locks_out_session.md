# One fast machine locked a session out

- **Found by:** the independent test of the connectors area.
- **Symptom:** `lotus order` ran on a node's machine whose clock was 30 days ahead. No later login of the session was accepted.
- **Cause:** A gateway accepted an epoch that its own clock alone allowed, and the partitions keep the highest epoch.
- **Fix:** The epoch must be valid by the time that the nodes' clocks agree on, also for a FIX `Logon`. One that only a minority allows gets `Move`. A session that has such an epoch from an earlier release stays locked, and needs a new id.
- **Test:** `accepts_no_login_epoch_that_only_the_gateways_own_clock_allows` in `crates/lotus-sim/src/tests/logins.rs`.

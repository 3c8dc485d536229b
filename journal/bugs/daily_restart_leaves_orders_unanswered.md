# Orders queued before the first FIX logon after a quiet day got no outcome

Status: fixed

- **Found by** the independent test of the connectors area.
- **Symptom.** An engine restarted its numbers and queued two orders. Its `Logon` had the number that the venue expected from the previous date, so they were never requested.
- **Cause.** Only a number that was 1 or too low counted as a restart.
- **Fix.** On a date after the last restart, a request for the venue's messages from 1 lowers the stored inbound number to 1, and the venue requests the skipped messages. They get 380=0, never a refusal, because an engine that has only lost its inbound messages looks the same. Restarting the venue's numbers too was rejected: that engine would not get its reports again. The cost is that it gets a 380=0 for each old request that it resends.
- **Test.** `crates/lotus-fix/tests/acceptor/daily_restart.rs`.

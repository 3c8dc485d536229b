# A reset on a live FIX connection ends its aliases

Status: open

- **Found by** the independent test of the connectors area.
- **Symptom.** After 141=Y, a cancel that names a failed replace of the same connection gets 380=1, and the order stays live.
- **Cause.** The gateway starts the session over as for a new connection.
- **Not fixed.** The aliases cannot simply move: the new login replays the unconfirmed reports, which they have already applied.
- **Test.** `known_issue_live_reset_ends_aliases` in `crates/lotus-sim/src/tests/fix_requests.rs`.

# A raised rate stayed throttled by the previous one

- **Found by** the independent test of the sessions area.
- **Symptom.** After `set-limits`, a mass cancel was told to wait for 20 s.
- **Cause.** The session's buckets now outlive its throttle, and they hold times that depend on the rate.
- **Fix.** They are refilled when the rates change.
- **Test.** `applies_a_changed_rate_at_once` in crates/lotus-gateway/src/throttle.rs.

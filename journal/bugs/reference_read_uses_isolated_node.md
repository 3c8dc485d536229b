# A command could read outdated reference data from an isolated node

- **Found by:** the independent test of the schedule and command fixes, as a lead.
- **Symptom:** if the current nodes failed during a read, it returned records that lacked a confirmed change.
  This was a regression of [reference_read_has_no_failover](reference_read_has_no_failover.md), and never released.
- **Cause:** the fallback included isolated nodes, without which a change is confirmed.
- **Fix:** it omits an isolated node whose version is older than another node's.
- **Test:** `reads_no_older_records_from_an_isolated_node` in `crates/lotus-admin/src/reference/mod.rs`.

# Open: `upgrade_converts_data_without_majority`

- **Found by:** the independent test of the operations area.
- **Symptom:** Two of five nodes convert their data directories to 0.4.0 although a majority never ran it at once, so 0.3.0 cannot start them again.
- **Cause:** wait_for_majority (crates/lotus/src/commands/node/upgrade.rs) only ever extends `upgraded_nodes`, so it counts a peer that has stopped or gone back. Node 2 then follows through UpgradeEvidence.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/operations/upgrade_converts_data_without_majority.py`, which is expected to fail.

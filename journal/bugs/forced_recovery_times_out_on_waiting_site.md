# `force-recovery` timed out with a wrong cause on a site that waited for the other

- **Found by:** the independent test of the operators' tools.
- **Symptom:** On a restarted primary whose other site was down, the command failed after its timeout with "node 2 rebuilding".
- **Cause:** A site that [may have been superseded](cut_off_site_keeps_trading.md) starts no generation, and the command did not look at that.
- **Fix:** It names `lotus standby resume` at once and in its error, and continues to wait, so that both commands can succeed together. The wait itself is required.
- **Test:** `names_standby_resume_while_the_site_waits_for_the_other_site` in `crates/lotus/tests/members/standby/forced_recovery.rs`.

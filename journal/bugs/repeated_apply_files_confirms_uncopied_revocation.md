# A repeated `apply-files` confirmed a revocation that the standby site lacked

- **Found by** the independent test of the procedures area.
- **Symptom.** The repetition exited with 0 at once, and the login traded after a promotion.
- **Cause.** The revocation was no difference any more, so nothing waited for its copy.
- **Fix.** `apply-files --confirm` always waits for the last version that has withdrawn access, which the nodes know from the events. **Cost:** while the standby site is down, it can also fail for an old revocation, if the nodes that knew of its copy have restarted.
- **Test.** `confirms_a_repeated_apply_files_only_once_the_standby_site_has_its_revocation` in crates/lotus/tests/members/standby/secrets.rs.

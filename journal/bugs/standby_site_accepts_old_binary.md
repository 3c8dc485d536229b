# A standby site accepted the previous binary after the primary's finalization

- **Found by** a review of [rolling upgrades](../rolling-upgrades.md).
- **Symptom.** `rolling-restart` stopped the first node, which then exited at the new rules in its log.
- **Cause.** `lotus node --check` compares the cluster version, which the standby site raised only in a second command.
- **Fix.** The standby site finalizes itself when a ledger has the new rules. The primary's finalization has already checked its nodes. The window is now the lag.
- **Test.** `gives_a_new_standby_site_the_version_of_the_primary_and_finalizes_both_together` in crates/lotus/tests/members/standby/rejoin.rs.

# `promote --supersede` repeated revocations that had been reversed

- **Found by** the independent test of the upgrade area.
- **Symptom.** It canceled the orders of a restored firm, and halted a relisted instrument.
- **Cause.** A promotion reset each ledger's version of the reference data to 0, so a site that had traded itself got all its events again.
- **Fix.** A ledger keeps its version if that is one of this site. Marking the earlier events as applied instead would have skipped one that a ledger still lacked.
- **Test.** `repeats_no_reversed_revocation_or_delisting_when_the_primary_site_supersedes_the_other` in crates/lotus/tests/members/standby/claims.rs.

The tester's script waits for a restarted site to trade without the other, which [is no longer allowed](cut_off_site_keeps_trading.md). With `standby resume` added it passes. A second reader found the test as strict about the outcome, but its scenario narrower: no restart, and no promotion of the other site.

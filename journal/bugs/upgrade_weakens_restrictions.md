# A restriction from 0.3.0 covers less after the upgrade

- **Found by:** a review of the known issues of 0.4.0.
- **Symptom:** A `halt --all` or kill switch from 0.3.0 covers later listings and returning partitions only if it is repeated. A firm's old limits keep all seven values.
- **Cause:** Release 0.3.0 stored these only in the partitions' logs, and the upgrade writes no record of them to the control group.
- **Fix:** Open. A leader could turn the instruments that are marked as halted with all into a restriction. But that mark is the same after a halt that is in force, and after a `resume --all` that this partition has
  missed, because 0.3.0 logged no order of the two. A restriction is copied to every partition, so in the second case the upgrade would halt a trading venue. Only the operator knows, and the upgrade's steps ask for that.
- **Test:** `known_issue_upgrade_weakens_restrictions`, which is expected to fail.

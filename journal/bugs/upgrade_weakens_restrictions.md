# A restriction from 0.3.0 covers less after the upgrade

- **Found by:** a review of the known issues of 0.4.0.
- **Symptom:** A `halt --all` or kill switch from 0.3.0 covers later listings and returning partitions only if it is repeated. A firm's old limits keep all seven values.
- **Cause:** Release 0.3.0 stored these only in the partitions' logs, and the upgrade writes no record of them to the control group.
- **Fix:** Open, and not attempted.
- **Test:** `known_issue_upgrade_weakens_restrictions`, which is expected to fail.

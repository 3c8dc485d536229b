# A restriction from 0.3.0 covered less after the upgrade

Status: fixed

- **Found by:** a review of the known issues of 0.4.0.
- **Symptom:** an instrument that was listed during a `halt --all` from 0.3.0 traded. Such a halt or kill switch also did not reach a partition that had missed it.
- **Cause:** release 0.3.0 stored these only in the partitions' logs, and the upgrade writes no record of them to the control group.
- **What failed:** converting the partitions' marks. A mark is the same for a halt in force and for a `resume --all` that the partition has missed, so the upgrade could halt a trading venue.
  Where all partitions agree, a recorded halt would still stop the instruments that were resumed by name.
- **Fix:** the operator decides before anything depends on it. A new listing is refused while a partition has such a halt, and `upgrade finalize` also while one has such a kill switch.
  The error names the commands that repeat and release it. The first check needs no version, so it also covers a restored backup.
- **Cost:** a listing reads the market's status first.
- **Test:** `lists_and_finalizes_only_once_the_restrictions_of_format_3_are_repeated_or_released`.

# A restore for separate machines discarded the venue settings

**Found by.** The independent test of the operations area.

**Symptom.** After a restore into a directory from `lotus init`, limits and price controls that `lotus admin set` had
changed were back at the values of `init`.

**Cause.** The backup's settings were used only to create a local cluster.

**Fix.** The restore writes the backup's venue settings into the target's cluster file, within its transaction, and
prints each difference. That includes `extended_range`, which the restored partitions already have. Node settings stay.
The same mistake in the other direction is `restore_fails_with_unicast_line`.

**Test.** `restores_the_venue_settings_into_an_initialized_directory` in `crates/lotus/tests/members/storage/copies.rs`.

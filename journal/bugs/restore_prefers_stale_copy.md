# A restore took a stale copy of a partition

**Found by.** The independent test of the operations area.

**Symptom.** Two backups were copied to one place, and a leader had changed between them. `lotus journal` read the newer
copy of that partition, and `restore` silently took the older one.

**Cause.** `restore` put the copies into a map by partition, so the highest node id won. It shared no validation with
`verify`.

**Fix.** Both commands open a backup through `Backup::open`, which refuses two copies of a partition. Taking the newer
one was rejected: the other files could then be from either backup. An interrupted overlay leaves one stale copy under
the right name, so `backup.json` now also records each copy's last index.

**Test.** `refuses_a_backup_with_a_copy_from_an_earlier_one` in `crates/lotus/tests/members/storage/copies.rs`.

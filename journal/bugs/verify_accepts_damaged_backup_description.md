# `journal verify` passed a damaged `backup.json`

**Found by.** The independent review of the cases that earlier fixes had left (area remainders).

**Symptom.** After one flipped bit, `verify` passed and `restore` applied a wrong setting. A flipped bit in the key `fingerprints`
disabled the hashes of all other files.

**Cause.** The description held the hashes of the other files, but nothing covered it, and unknown keys were ignored.

**Fix.** Format 3 requires a `checksum` of all its other values. It is verified whenever it is present, so a damaged
`format_version` does not disable it. An unknown key is an error in every format. Backups of formats 1 and 2 were written without
any hash, so a changed value in them cannot be detected; they restore as before.

**Test.** `refuses_a_backup_with_a_flipped_bit_in_its_description` in `crates/lotus/tests/members/storage/copies.rs`.

# `apply-files` reported agreement while it ignored rows

**Found by.** The independent tests of the access area and the manual area.

**Symptom.** Rows of a delisted instrument and a revoked login were put back. The command said that the files agree, and
applied neither.

**Cause.** Such rows are skipped on purpose, because `revoke-login` leaves them in the file, but nothing said so.

**Fix.** The command names each, with the command that restores it. Applying them was rejected: a leftover row would
revive a revoked secret.

**Test.** `names_the_rows_of_delisted_and_revoked_records_without_applying_them` in
`crates/lotus/tests/members/reference_files.rs`.

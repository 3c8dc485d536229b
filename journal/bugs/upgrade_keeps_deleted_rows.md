# The upgrade keeps a deleted row that 0.1.0 had changed

Status: open

- **Found by:** the independent test of the operations area.
- **Symptom:** Under 0.1.0 a login got a new secret, and an instrument a new tick size. Their rows were deleted, and after the
  upgrade both were active and had their orders.
- **Cause:** 0.1.0 stores such a change as a record that overrides the files, and the import keeps every stored record.
- **Fix:** None is safe. The attempt was to tell such a record from one of `add-login` or `list-instrument`, which never had a
  row. Two 0.1.0 clusters were compared: one with `replace-secret` and a deleted row, and one with `add-login`. Their logins files
  and stored records were identical, byte for byte, so any rule that revokes the first also revokes every added login. 0.1.0
  itself still accepted an order of the deleted login. The order of a partition's log could decide some cases, but not after
  retention or for a login that had not connected.

  Refusing the first start, or the use of these records, until the operator has settled each was rejected too. It must hit every added
  login and instrument for the same reason. The released fixture of format 1 has both (`NEW` and session 70, without rows), so released
  data would no longer open, or its members no longer trade. The upgrade grants no access that 0.1.0 did not grant when it stopped.
  `apply-files` names these records after the upgrade, and with `--confirm` revokes or delists those that still have no row
  (`names_and_removes_the_stored_records_of_release_0_1_0_that_have_no_row`).
- **Test:** `known_issue_upgrade_keeps_deleted_rows` in `lotus` opens such a cluster of 0.1.0, and is expected to fail.

# A spreadsheet's logins file brought back a replaced secret

**Found by.** The independent tests of the access area and, as `spreadsheet_logins_file_restores_replaced_secret`, the
manual area.

**Symptom.** `replace-secret` left a file with semicolons unchanged, and the next `apply-files --confirm` reinstated the
old secret.

**Cause.** Commands rewrote a file only if its first line was exactly the product's own header, which a second parser
decided.

**Fix.** Recognizing more headers would have left the same hole for a title or an extra column. Commands now update any
of the three files through the table reader, and keep its title, delimiter, column order and other columns. A file with
semicolons gets decimal commas, and UTF-16 becomes UTF-8 with a byte-order mark.

**Test.** `updates_spreadsheet_files_and_keeps_their_layout` in `crates/lotus/tests/members/reference_files.rs`.

# A killed restore revoked the logins of a later one

- **Found by:** the independent test of the operations area.
- **Symptom:** A restore of an older backup was interrupted, and that of a newer one then revoked the newer logins and canceled their orders.
- **Cause:** `lotus init` keeps the logins file outside the directory, and the undo log stored only paths inside it. The older backup's rows stayed, and counted as the operator's.
- **Fix:** The undo record of an outside file is stored beside that file, under a random id to which the log refers. Storing it in the log would put members' secrets into a directory that is copied to the nodes, and let a copied log overwrite later changes. Marking the written rows as samples would replace an operator's file that has the same rows.
- **Test:** `undoes_a_killed_change_outside_the_directory_but_no_later_one_from_a_copied_log`.

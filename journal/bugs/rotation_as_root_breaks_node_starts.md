# A rotation as root kept the nodes from starting

- **Found by:** the independent test of the operations area.
- **Symptom:** `rotate-secrets` as root failed with a misleading error, and no node of a service user could start again.
- **Cause:** `*.secret.next` belonged to root. The manual's `rsync` command set no owner either.
- **Fix:** The files of a rotation get the owner of the current secret. A node reports why it cannot load its files, and the command prints that.
- **Test:** `gives_the_files_of_a_rotation_the_owner_of_the_current_secret`, which can fail only when root runs it.

# No file changes a secret

## Problem

A logins file, an export and a backup have no version. When one has another secret than the venue, it is either an operator's edit or an old
copy. Release 0.3.0 decided by memory: the last 512 replaced secrets of each login, a search of the control log at every start, lists in
backups, and a wait in `apply-files` for that search. Each source that the memory lacked was a bug, and
[one](bugs/upgrade_forgets_replaced_secret.md) could not be closed, because 0.1.0 never stored the secret.

## Options

| Option | Result |
|---|---|
| Remember more | cannot cover what no release stored, or what happened after a backup |
| A version column in the file | operators' own tools write these files, and an edit keeps the old version |
| The file's modification time | a copy resets it |
| Only `replace-secret`, which generates the secret, changes one | needs no memory. Secrets can no longer be rotated in bulk through the file |

The last is chosen. It deletes the lists, the search and the wait. The lists of format 3 are skipped where they are read.

## Restore

Neither the backup nor a file is provably newer, so a login with two secrets accepts neither. Revoking it would cancel good-till-cancel orders
for a doubt about a credential. A locked login instead has hashes that no secret has. That needs no new state: backups, exports and pages carry
it as they are, and `replace-secret` ends it.

The restore must know whether the files in its directory are the operator's. Comparing them with the built-in samples fails, because a venue can
really have the sample firms and sessions; the samples' random secrets would then lock everybody, or the real ones be overwritten. `lotus init`
therefore records a hash of each file that it has filled with samples.

Without a file that shows the later revocations, the restore [asks the operator](bugs/restore_without_files_revives_login.md).

# A check of `retained_days` fails `restore`, `write-files` and `admin set`

Status: fixed

- **Symptom.** With `archive_directory` only in the nodes' files, each command that wrote `retained_days` into the operator's file failed with "retained_days would delete".
- **Cause.** The check belonged to every cluster file, from the time when each node deleted by its own settings. A logged boundary needs two archived copies anyway.
- **Fix.** Only the creation of a cluster refuses these settings, because its one file is every node's. `admin set` warns.
- **Test.** `changes_and_restores_a_retention_whose_archive_the_operators_file_lacks`.

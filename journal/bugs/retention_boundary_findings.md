# Five bugs around the logged retention boundary

Status: open

An independent test on real processes found them. None has a test in the project yet.

| Symptom | Proposed fix, untested |
|---|---|
| **Loss.** An upgrade from 0.1.0 with unequal `retained_days` deletes retained days, because `load_initial_records` imports one node's setting | Omit both retention keys from that import for a format 1 cluster, so that `retention_upgrade.rs` runs |
| The check "retained_days would delete" fails `restore`, `write-files` and `admin set` if the operator's file has no `archive_directory` | Move it from the file's validation to `CreationArguments::create_options` |
| Full disks cannot commit `Expire` after a broken archive is repaired | Call `Journal::release_reserve` in the coordinator when a boundary is due |
| `admin set` of any key before every node has reported ends the retention upgrade, and `retained_days` stays unset | |
| While the node with the longest retention is dead at the upgrade, `lotus order new` ends with an unknown outcome instead of a refusal | |

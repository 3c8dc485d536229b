# A login of a deleted firm stopped every restored cluster

**Found by.** The independent test of the operations area.

**Symptom.** Under 0.1.0 a firm's rows were deleted after `add-login`. After the upgrade, `write-files` wrote invalid
files, and the nodes of each restored backup exited at their start.

**Cause.** The stored login outlived its firm, and only a node's import checked that each login has one.

**Fix.** `restore` adds a revoked firm for each such login, which also repairs existing backups. Refusing them would
have lost them. `write-files` adds the firm's row and says so.

**Test.** `restores_a_login_without_a_firm_as_revoked` in `crates/lotus/tests/members/storage/copies.rs`.

# `lotus init` failed below a parent that its user cannot write

**Found by.** The independent test of the fixes in the administration area.

**Symptom.** In an empty `/var/lib/lotus` of a service user, it failed with "Permission denied".

**Cause.** The fix of `init_directory_has_plain_secrets` always wrote beside the directory.

**Fix.** It falls back to the user's home directory. A user who can write nowhere but in `DIR` gets the earlier layout
and a warning, because the secrets must be stored somewhere.

**Test.** `initializes_a_directory_whose_parent_is_not_writable` in `crates/lotus/tests/members/deployment.rs`.

# A command that root ran left a node unable to start

**Found by.** The independent test of the manual area.

**Symptom.** After `lotus admin set` as root, the service user could not read `cluster.toml`.

**Cause.** A file is replaced by a new one with mode 0600, which belonged to the caller.

**Fix.** `write_file`, which every command uses, gives a replacement and its new directories the owner of the old file
or the closest directory. No mode is widened.

**Test.** `keeps_the_owner_of_rewritten_files` in `crates/lotus/tests/members/deployment.rs`.

# `apply-files` left `logins.hashes.csv` stale

**Found by.** The independent test of the manual area.

**Symptom.** After a login was added through the file and the files were copied, every node reported a difference.

**Cause.** The hashes were written only together with a generated secret.

**Fix.** Every confirmed `apply-files` rewrites them.

**Test.** `updates_the_login_hashes_when_it_applies_the_logins` in `crates/lotus/tests/members/reference_files.rs`.

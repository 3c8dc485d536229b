# `lotus up` needed the CSV files at a restart

**Found by.** The independent test of the manual area.

**Symptom.** After they were deleted, as the manual allows, the command failed.

**Cause.** It loaded them to compare them with options that were not given, and for its usage hint.

**Fix.** It loads them only for a given option, and takes the hint from the venue.

**Test.** `starts_a_cluster_again_without_its_csv_files` in `crates/lotus/tests/members/deployment.rs`.

# `write-files` did not mention a logins file that was a link without a target

**Found by.** A lead of the independent test of the operations area.

**Symptom.** It said that the files agree with the venue, although it had written only the hashes.

**Cause.** Only `apply-files` and the commands that create a secret checked the link.

**Fix.** It prints the same warning. It cannot fail, because such a link is right on the machine of a node.

**Test.** `names_a_logins_file_that_is_a_link_without_a_target` in `crates/lotus/tests/members/reference_files.rs`.

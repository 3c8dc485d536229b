# A rolling restart kept the old binary behind a symbolic link

**Found by.** The independent test of the manual area.

**Symptom.** The link was pointed at a new file. The restart succeeded, and every node still ran the old one.

**Cause.** `lotus up` started nodes by `current_exe`, which resolves links, and a node restarts by its own command line.

**Fix.** It starts them by the path that was executed (`AT_EXECFN`).

**Test.** `restarts_into_the_binary_that_a_link_now_leads_to` in `crates/lotus/tests/members/deployment.rs`.

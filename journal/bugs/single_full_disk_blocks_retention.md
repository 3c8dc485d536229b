# With one full disk and no closed day, the procedure of the manual freed no space

**Found by.** The independent test of the storage area.

**Symptom.** `rolling-restart` waited for the full node, and that node did not store the cut.

**Cause.** `cut-journal` released only the reserves that a quorum needed.

**Fix.** It releases that of every full node with `retained_days`, which then removes the part by itself. `rolling-restart` still
stops no node of the remaining quorum, and names `cut-journal` while it waits. Releasing the reserve for that restart was
rejected: orders would be refused while the quorum depended on that disk.

**Test.** `cuts_the_journal_on_a_full_disk_that_no_quorum_needs` in `crates/lotus/tests/members/node_commands.rs`.

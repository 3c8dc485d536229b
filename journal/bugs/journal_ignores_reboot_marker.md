# `lotus journal` presented a log as complete after a power loss without syncs

- **Found by** the independent test of the core area.
- **Symptom.** After a power loss of all nodes under `durability = "written"`, `export` omitted an acknowledged trade with status 0, and `verify` passed.
- **Cause.** Only a node's start looked for the marker of another boot.
- **Fix.** The scan that both share now marks the groups as damaged, so the offline tools count such a replica as one that has lost data. Cost: they do the same for a crashed node's directory that is read on another machine.
- **Test.** `tells_an_offline_reader_that_a_reboot_may_have_lost_unsynced_appends` in `lotus-journal`.

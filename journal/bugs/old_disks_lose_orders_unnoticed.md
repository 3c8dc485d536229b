# Two old disks lose an acknowledged trade unnoticed

Status: open; no fix exists

- **Found by** the independent test of the admitted area.
- **Symptom.** A trade commits on nodes A and B while C is down. All machines reboot, and A and B return with copies of their disks from before the trade. The partition trades without it.
- **Cause.** No surviving disk or memory depends on the trade, so there is no [evidence](../proof-of-loss.md) of the loss.
- **No fix exists.** Stop C, and then A and B, at time t. In the first run, the three machines stay off until time u. In the second, A and B start, acknowledge a trade, stop, and get back the bytes that their disks had at t. At u all three boot with the same disks, empty memory and the same clocks, so they send the same messages and decide alike. The first run is a restart after a power cut, and must trade. The second must wait.
  - A copy of a block device preserves inode numbers and change times, so those detect only some copies, and would stop the first run after every move of a data directory.
  - Waiting for the members does not help: the one that saw the fill need never return. If it does, its position proves the loss, and the partition stops.
  - Requiring C for a commit, or an operator at each full restart, decides both runs alike by giving up the failover or the first run.
- **Test.** The tester's script is an expected failure. `stops_on_the_stored_evidence_of_another_node_after_every_node_has_restarted` shows that any other node's evidence stops the partition.

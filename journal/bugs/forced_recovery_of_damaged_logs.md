# A forced recovery of damaged logs can hang, or lose more than it must

Status: open

- **Found by** group seeds 8,200,011,732 and 8,200,079,470 at `a842b998`. Each needs a permanent loss of voters, and damage to every survivor's log.
- **The hang.** One survivor's log ends at a committed entry, because damage has removed its later ones. The other has a shorter, uncommitted tail of a higher term, which the lost leader had overwritten. The override takes the higher term for the most recent log. The first survivor cannot replace its committed entries with it, so it never votes, and the command has nothing left to force. Stopping the second survivor and passing `--majority-lost` should continue from the first; that was not tried.
- **The loss.** A sole survivor's log ends before its retained history, so it continues from a snapshot. It takes the newest one that it had at its start, and discards one that an interrupted catch-up has stored since. The command names the last entry that it keeps. A restart of that node before the command should avoid it.
- **Related seeds,** at `aee550f7`, explained only by reading. In 9,100,640,274 and 9,100,656,434, a sole survivor crashes during its override and then waits for a second forced recovery. In 9,100,062,168, a catch-up that has abandoned two snapshots appends after the first, which the model rejects with a panic. Seed 9,100,883,095 stalls with two of five nodes down while a third voter is replaced, and is not diagnosed.
- **Not attempted.** The first needs every survivor to drop a tail that another's commit contradicts, before any compares logs. The second needs the end of a received snapshot, which only a start reads.
- **Test.** `known_issue_forced_recovery_of_damaged_logs` in `crates/lotus-replication/src/consensus/tests.rs` shows the first. Only its seed shows the second.

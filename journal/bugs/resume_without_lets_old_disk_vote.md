# After `resume-without`, a return to an earlier machine lost a trade

Status: fixed, also for [cloned machines](container_move_is_not_marked.md)

- **Found by** the independent test of the consensus area.
- **Symptom.** Node 0 was down, and node 1 moved to another machine and was resumed without it. After a trade node 2 died, node 1 returned to its first machine, and node 0 started. The two traded without that trade.
- **Cause.** The [restart rule](../restart-without-everyone.md) needs the first round of a new lineage to reach every holder of the old id. `resume-without` skips one, which still vouches for the record on the first machine.
- **Fix.** Only the two silent machines could carry a revocation, and later they see exactly two crashed processes. So the resumption must not happen while that record can exist.
  - A data directory has a marker of its machine id, host name, path and inode. A start at another location first marks every group as moved, durably, and a replica removes its mark when Recovery ends. A moved replica refuses `resume-without` until the operator passes `--old-machines-are-erased`.
  - Argument: a replica without the mark has completed Recovery at this location, either with every member, or with a quorum of holders, or after that declaration. So no valid record elsewhere has a quorum of holders. An earlier record at this location is in the same file, which a start erases, or in an earlier boot.
  - Rejected: writing the location only when Recovery ends, which a crash can lose after the record is valid. Erasing the old record if it is on the same machine would pass the test's script, which uses a second path, and protect no real move.
  - Cost: one more option after a move, a change of the host name, or in a start after 0.4.0, which [removes the marker](move_under_previous_release_is_not_marked.md). A false declaration is [like a false `--disks-are-current`](resume_without_trusts_old_disks.md).
- **Test.** The tester's script stops at the refusal, so it is replaced by `resumes_a_moved_node_only_once_its_old_machine_is_erased_and_also_beside_a_cut_off_node` and `fills_an_order_once_if_a_moved_node_returns_to_its_first_machine` on real processes, and `resumes_after_a_move_only_once_the_old_machine_is_declared_erased`. The second keeps the old copy, erases its memory only if the command demands that, trades, returns to it, and checks the fills. `restart_model.rs` has the operator now, and finds the loss with the defect `ExcuseAfterMove`.

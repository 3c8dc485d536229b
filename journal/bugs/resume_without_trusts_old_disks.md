# `resume-without` trusts a false statement about the disks

Status: open; no fix exists for the disks. For a lost `fence-terms.json` one exists and is not built

- **Found by** reading the manual.
- **Symptom.** A and B commit orders while C is down. A dies, B reboots with an older copy of its disk, and C starts. `resume-without --disks-are-current` lets B and C trade without those orders. Also, a forced recovery from a standby that was cut off from a resumed group reuses report numbers if `fence-terms.json` has been lost.
- **Cause.** The operator's statement replaces the answer of the absent node. The command already refuses whatever a node can see: an empty or damaged disk, one behind its record in memory or behind any known commit, and [a move](resume_without_lets_old_disk_vote.md).
- **No fix exists for the disks.** Stop C, and copy the disk of B at time t. In the first run, A and B lose power at t. In the second, they acknowledge an order first, and B then gets the copy back. A stays dead, B and C boot, and the operator runs the same command. B, C and the command see the same bytes. The first run is what the command exists for, and must trade. The second must wait.
- **A fix exists for the file.** The standby C is cut off with an entry E, and A and B later die for good. In one run A had acknowledged E. In the other A lost power before its sync, the operator resumed A and B, they published another entry under the numbers of E, and the file was lost. The second run needs new numbers for E. The first needs the old ones, or the member's acknowledged trade is void and comes again as a new one.
  - An earlier proof claimed that C and the cluster's directory are the same in both. A review refuted it: they are only because `read_fence_terms` reads a missing file as "never resumed". If `init`, `restore` and the upgrade write an empty file, `force-recovery` can ask the operator, or renumber, when it is missing. A stale copy of the file would remain undetected.
  - It is not built. The file is missing from every directory of 0.4.0 and from each further copy of the cluster's files, so the fix also needs a rule for those, and a new option of `force-recovery`.
- **Test.** `known_issue_resume_without_trusts_old_disks` is an expected failure. `refuses_to_resume_with_an_empty_disk_or_before_a_committed_position` shows the refusals.

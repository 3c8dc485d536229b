# `resume-without` trusts a false statement about the disks

Status: open; no fix exists

- **Found by** reading the manual.
- **Symptom.** A and B commit orders while C is down. A dies, B reboots with an older copy of its disk, and C starts. `resume-without --disks-are-current` lets B and C trade without those orders. Also, a forced recovery from a standby that was cut off from a resumed group reuses report numbers if `fence-terms.json` has been lost.
- **Cause.** The operator's statement replaces the answer of the absent node. The command already refuses whatever a node can see: an empty or damaged disk, one behind its record in memory or behind any known commit, and [a move](resume_without_lets_old_disk_vote.md).
- **No fix exists.** Stop C, and copy the disk of B at time t. In the first run, A and B lose power at t. In the second, they acknowledge an order first, and B then gets the copy back. A stays dead, B and C boot, and the operator runs the same command. B, C and the command see the same bytes. The first run is what the command exists for, and must trade. The second must wait.
  - For the file: the standby C is cut off with an entry E, and A and B later die for good. In one run A had acknowledged E. In the other A lost power before its sync, the operator resumed A and B, they published another entry under the numbers of E, and the file was lost. C and the cluster's directory are the same in both. The second run needs new numbers for E. The first needs the old ones, or the member's acknowledged trade is void and comes again as a new one.
- **Test.** `known_issue_resume_without_trusts_old_disks` is an expected failure. `refuses_to_resume_with_an_empty_disk_or_before_a_committed_position` shows the refusals.

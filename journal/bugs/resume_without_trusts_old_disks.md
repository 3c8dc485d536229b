# `resume-without` trusts a false statement about the disks

Status: open; no fix exists for the disks, nor for a resumption that only another copy of the directory has recorded

- **Found by** reading the manual.
- **Symptom.** A and B commit orders while C is down. A dies, B reboots with an older copy of its disk, and C starts. `resume-without --disks-are-current` lets B and C trade without those orders. Also, a forced recovery from a standby that was cut off from a resumed group reuses report numbers if `fence-terms.json` has been lost.
- **Cause.** The operator's statement replaces the answer of the absent node. The command already refuses whatever a node can see: an empty or damaged disk, one behind its record in memory or behind any known commit, and [a move](resume_without_lets_old_disk_vote.md).
- **No fix exists for the disks.** Stop C, and copy the disk of B at time t. In the first run, A and B lose power at t. In the second, they acknowledge an order first, and B then gets the copy back. A stays dead, B and C boot, and the operator runs the same command. B, C and the command see the same bytes. The first run is what the command exists for, and must trade. The second must wait.
- **Fixed for a lost or copied file.** The standby C is cut off with an entry E, and A and B later die for good. In one run A had acknowledged E. In the other A lost power before its sync, the operator resumed A and B, and they published another entry under the numbers of E. The second run needs new numbers for E. The first needs the old ones, or the member's acknowledged trade is void and comes again as a new one.
  - A missing file was read as "never resumed". Now each new cluster gets an empty file, and so does `upgrade finalize`, at which no voter is cut off. Without the file, `force-recovery` exits with 2 until `--was-resumed-without` decides, but only if a partition's log ends after its commit index.
  - The sketch of the review, an empty file alone, would have made the likeliest case worse. The directory is copied to each machine, the operator resumes on A's, and that copy dies with A. C's copy then has an empty file that looks complete. So `fence-terms.location` has the hash of the location at which the file was written, and a copy counts as missing.
  - `resume-without` in such a copy completes it with every group's present term, which bounds all earlier resumptions.
  - Cost: one more option in such a forced recovery. Without a machine identity, the operator's machine counts as another after a reboot.
- **No fix exists for a resumption from a copy.** The operator runs `resume-without` in a copy of the directory, which is then lost, and `force-recovery` in the original. C and the original have the same bytes as in the first run above. Only asking in every forced recovery decides both, and then the operator's word does.
- **Tests.** `known_issue_resume_without_trusts_old_disks` is an expected failure. `refuses_to_resume_with_an_empty_disk_or_before_a_committed_position` shows the refusals, and `asks_whether_a_group_has_resumed_if_the_fence_terms_are_missing_or_a_copy` the question.

## Second reading

Verdict: holds in part.

- For the disks it holds. The operator's statement is already required, and is false in the second run. Refusing both runs leaves only a forced recovery, which loses the same orders.
- For a resumption from a copy it is refuted by its own last sentence: a required decision separates the runs. The command trusts a file although it cannot know that the file is complete.

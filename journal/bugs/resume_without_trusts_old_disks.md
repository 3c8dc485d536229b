# `resume-without` trusts a false statement about the disks

Status: open for the disks, for which no fix exists; fixed for the report numbers

- **Found by** reading the manual.
- **Symptom.** A and B commit orders while C is down. A dies, B reboots with an older copy of its disk, and C starts. `resume-without --disks-are-current` lets B and C trade without those orders. Also, a forced recovery from a standby that was cut off from a resumed group reuses report numbers if `fence-terms.json` has been lost.
- **Cause.** The operator's statement replaces the answer of the absent node. The command already refuses whatever a node can see: an empty or damaged disk, one behind its record in memory or behind any known commit, and [a move](resume_without_lets_old_disk_vote.md).
- **No fix exists for the disks.** Stop C, and copy the disk of B at time t. In the first run, A and B lose power at t. In the second, they acknowledge an order first, and B then gets the copy back. A stays dead, B and C boot, and the operator runs the same command. B, C and the command see the same bytes. The first run is what the command exists for, and must trade. The second must wait.
- **Fixed for the report numbers.** The standby C is cut off with an entry E, and A and B later die for good. In one run A had acknowledged E. In the other A lost power before its sync, the operator resumed A and B, and they published another entry under the numbers of E. The second run needs new numbers for E. The first needs the old ones, or the member's acknowledged trade is void and comes again as a new one.
  - A missing file was read as "never resumed". The first fix gave each cluster an empty file and the hash of its location, and asked only if it was missing or a copy. The original then still passed for complete after `resume-without` had run in a copy.
  - Now the file can only say that a group has resumed. Each replica reports the position up to which an override would keep the numbers. If that is beyond every known commit, and no stored term fences it, `force-recovery` exits with 2 until `--was-resumed-without` decides. The location file is deleted.
  - Rejected: refusing `resume-without` in a copy. The original may be on the dead machine, and would not learn of an exception.
  - Cost: one more option when the leader has failed under load, and a standby that has run since survives. A leader's own entries, and those read from a disk, cause no question.
- **Tests.** `known_issue_resume_without_trusts_old_disks` is an expected failure. `refuses_to_resume_with_an_empty_disk_or_before_a_committed_position` shows the refusals, and `asks_whether_a_group_has_resumed_before_it_keeps_the_numbers_of_a_standbys_last_entries` the question.

## Second reading

Verdict: holds in part.

- For the disks it holds. The operator's statement is already required, and is false in the second run. Refusing both runs leaves only a forced recovery, which loses the same orders.
- It was also claimed for a resumption that only a copy of the directory has recorded, because C and the original have the same bytes without it. That is refuted: a required decision separates those runs, and is now the fix.

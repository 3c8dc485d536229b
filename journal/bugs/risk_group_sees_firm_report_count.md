# A risk group's drop copy reveals how many reports its firm has

Status: fixed from rules version 5

- **Found by:** a review of the journal.
- **Symptom:** The gaps in a group's numbers, and `DropCopySkipped`, count the reports of the firm's other logins.
- **Cause:** The feed thread filters the firm's stream, and kept its numbers.
- **Fix:** The feed thread gives the group's copies consecutive numbers.
  - They continue from the firm's number at `SetRules(5)`, so the saved positions of existing programs stay valid, and no new kind of login is needed. The numbers up to that point have been published, and still count the firm's earlier reports.
  - A group's count is the sum of its sessions' report numbers, as a firm's is, so the order path is unchanged. The ledger stores the counts only at that point, at the start of the day and at the end of each generation.
  - A subscriber that starts between two such points counts the group's copies backwards from the later one, in windows that double. If a window starts in expired history, it bisects.
- **Rejected:**
  - A stream of its own for each group. It needs the group's number in the recorded chunks, or each page of old copies replays the log from a snapshot.
  - The partition's report position as the number, with skips. It needs no counter, but reveals the reports of all firms instead.
- **Cost:** Such a start reads the firm's copies since that point up to four times instead of once; a start at the live position or at the day's start reads them once. The end of a day looks up each session's group.
- **Tests:** `numbers_a_groups_drop_copy_without_the_rest_of_its_firm_across_days_and_a_restore` and `continues_a_groups_numbers_from_its_firms_at_the_finalization` in `crates/lotus/tests/members/risk_groups.rs`, and `crates/lotus-feed/src/tests/group_copies.rs`, which starts at every number.

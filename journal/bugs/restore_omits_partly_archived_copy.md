# A restore omitted the copy in which its backup starts

- **Found by:** a review of the known issues of 0.4.0.
- **Symptom:** If the leader had lost the start of a period, its backup began inside the copy that another replica archived later. The restored cluster's exports lacked that copy's entries.
- **Cause:** The copy may continue with entries that the restore has discarded, so it could not be linked.
- **Fix:** The restore copies its entries up to the backup's first one, which both share, and links that as a piece. The piece lies in a directory beside the new cluster's, so a repeated restore can remove it without touching an operator's copies, and a later restore finds it. That costs one copy of those entries.
- **Test:** `links_the_start_of_the_copy_in_which_a_backup_starts`.

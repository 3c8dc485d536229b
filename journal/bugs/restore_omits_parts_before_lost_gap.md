# A restore silently omitted the parts before a lost gap

- **Found by:** the independent test of the snapshot and archive fixes.
- **Symptom:** the exports under the new cluster's id had one of five trades.
- **Cause:** the search followed only intact copies that share an entry, so it ended at the first piece.
- **Failed attempt:** the restore only [reported that](restore_omits_unreachable_parts_silently.md), because across a gap no shared entry shows that a copy
  belongs to the restored history. The exports stayed incomplete.
- **Fix:** the search also follows pieces, and crosses a gap to the latest copy that meets two conditions. The backup's own cluster holds it or links to it, and
  the generations in the backup's first snapshot show that its last feed message was not discarded. Every trade and break is a feed message.
  The restore names the entries of each gap, and also links the unreplayable pieces and loss markers.
  - A linked piece is always named `-from-INDEX`. Under its plain name it would block the new cluster's archiving of a period in which the backup starts.
    An export therefore searches every piece of its part for later entries, whatever the name.
- **Cost:** the restore replays one copy for each gap.
- **Later:** a backup that [starts in the middle of an archived copy](restore_omits_partly_archived_copy.md) needed another fix.
- **Tests:** `crates/lotus-admin/src/backup/archive_links/tests.rs`.

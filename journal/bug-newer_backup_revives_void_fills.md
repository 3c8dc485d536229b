# The restore of a newer backup revives fills that an earlier restore had voided

Status: open

- **Found by** the independent test of the connectors area.
- **Symptom.** An older backup was restored, and a FIX member reversed a fill on `History changed`. A newer backup with that fill was restored next. The fill stands, and the member is not told.
- **Cause.** The second cluster knows only its backup, in which the member has confirmed the fill.
- **Fix.** None exists under the released rules for members. The second cluster gets the same backup and the same logon whether or not the first restore happened. Sending the fill again does nothing, because a member drops a repeated ExecID. Only voiding every retained report and sending it under a new number would serve both cases, and would change every confirmed trade id at every restore.
- **Test.** `tests/known-issues/connectors/newer_backup_revives_void_fills.py` is expected to fail.

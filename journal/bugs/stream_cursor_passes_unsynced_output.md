# The stream's cursor passed unsynced lines

- **Found by:** the independent test of the audit area.
- **Symptom:** After a power loss, `lotus stream --cursor FILE >> OUTPUT` skipped trades that OUTPUT lacked.
- **Cause:** The cursor was synced, and standard output only flushed.
- **Fix:** If standard output is a file, its directory is synced at the start, and the file before each write of the cursor, at most ten times a second. Lines are written whole, and a last line without its end is ended first, so that it does not spoil the repeated one.
- **Test:** `stream_syncs_whole_lines_before_the_cursor_passes_them`.

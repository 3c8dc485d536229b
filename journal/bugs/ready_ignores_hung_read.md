# `/ready` ignored a hung read

- **Found by:** the independent test of the storage area.
- **Symptom:** A node whose journal read had hung for good became ready again once no request waited for it.
- **Cause:** A replica remembers a hung read for two election timeouts after a probe, and only waiting requests repeated that.
- **Fix:** The [periodic probe](status_ignores_idle_hung_disk.md) repeats it twice per election timeout for as long as the disk hangs.
- **Test:** `notices_a_hung_read_unasked`.

# The stream followed a superseded site

- **Found by:** the independent test of the public area.
- **Symptom:** With both sites' addresses, it printed a trade that a promotion had discarded, and missed the promoted site's. A standby site that had stopped following stalled it without an error.
- **Cause:** Any current replica answered, whatever its site's role.
- **Fix:** Only the primary site answers. A stream can therefore no longer be moved to the standby site to relieve the primary.
- **Test:** `reads_only_from_the_site_that_trades_and_follows_a_switchover`.

# Pipelined FIX replaces and cancels took one commit each

- **Found by** the independent test of the sessions area.
- **Symptom.** Of 600 pairs in one write, hundreds expired on an idle venue.
- **Cause.** A cancel waited for any replace whose new id was not the highest so far, as nearly every hashed
  `ClOrdID` is not.
- **Fix.** It waits only if a cache of 1,024 recent ids has the new id, or if that is just below the old one. Cost:
  2 KiB for each trading connection.
- **Test.** `holds_no_cancel_for_unused_ids_that_do_not_increase` in crates/lotus-gateway/src/renames/tests.rs.

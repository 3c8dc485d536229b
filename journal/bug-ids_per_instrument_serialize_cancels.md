# Order ids numbered per instrument made pipelined cancels wait

Status: open

- **Found by** the independent test of the revisions area.
- **Symptom.** Two instruments had orders 1 to 600. Hundreds of pipelined replaces and cancels expired on an idle
  venue.
- **Cause.** The cache of recent ids ignored the instrument, so each cancel waited for a replace that seemed to
  duplicate an id.
- **Fix.** Each entry has a bit for each instrument that used the id. Hashing the symbol into the tag would let one
  instrument evict another's id and hide a duplicate. Cost: 8 KiB instead of 2 KiB for each trading connection, and a
  scan of up to 47 symbols for each order. A connection's instruments after the 47th share one bit, so the bug remains
  among those.
- **Test.** `holds_a_cancel_only_in_the_instruments_that_have_used_its_id` in
  crates/lotus-gateway/src/renames/tests.rs. `known_issue_ids_per_instrument_serialize_cancels` shows what remains.

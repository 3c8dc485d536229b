# A listed symbol with a leading `_` traded unrecorded

- **Found by:** the independent test of the tools area.
- **Symptom:** `_X` traded during `halt --all`, and the trade file omitted its trades.
- **Cause:** Such symbols are exempt as probes, and nothing enforced the reservation.
- **Fix:** Listings, `lotus check` and the creation of a cluster refuse a reserved symbol unless it is one of the cluster's
  probes. An existing one can still be delisted and restored.
- **Test:** `refuses_to_list_a_reserved_symbol` in `crates/lotus/tests/members/reference_data.rs`.

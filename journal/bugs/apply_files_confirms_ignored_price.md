# `apply-files` confirmed a reference price that was ignored

- **Found by:** the independent test of the access area.
- **Symptom:** A `reference_price` above the venue's maximum was confirmed, and the instrument had no price band.
- **Cause:** The node validated it against the largest representable price. Only `list-instrument` checked the maximum.
- **Fix:** The node checks every new or changed price against the venue's maximum, which covers `import-reference` too. Stored
  prices and the initial import are exempt, so that they block neither a delisting nor a restore.
- **Test:** `refuses_a_reference_price_above_the_maximum_of_the_venue` in `crates/lotus/tests/members/reference_data.rs`.

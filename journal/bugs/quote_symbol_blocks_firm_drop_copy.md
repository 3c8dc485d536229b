# One quote's symbol stopped a firm's Python drop copy

- **Found by:** the independent test of the clients area.
- **Symptom:** after a sponsored client had quoted `*99999`, its sponsor's drop copy delivered nothing more of that partition.
- **Cause:** Python and the manual took any number after `*` for a wildcard, and the venue only one of 16 bits. They then counted the rejection in different partitions.
- **Fix:** both follow the venue. Refusing such a mass quote would leave stale quotes, and the logged reports would remain.
- **Test:** `test_copies_the_rejected_quote_of_any_eight_bytes`, on a real cluster.

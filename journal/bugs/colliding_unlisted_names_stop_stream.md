# Two unlisted names stopped `lotus stream`

- **Found by:** the independent test of the access area.
- **Symptom:** Rejected FIX orders in two unlisted names with one key made the stream exit.
- **Cause:** A page named every key that the node could display, including from a gateway's untrusted input, and the reader keeps names for good and refuses a collision.
- **Fix:** Binary and JSON answers have only names that the node knows for good, and otherwise the key. Such a report now prints alike from every node. A node that still runs 0.4.0 sends the names as before.
- **Test:** `prints_rejected_orders_in_two_unlisted_names_with_one_key`.

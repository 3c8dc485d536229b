# Exported commands showed a stop as a plain order

- **Found by:** a review of the known issues of 0.4.0.
- **Symptom:** A waiting stop appeared as an order that trades at once.
- **Cause:** A script has no columns for options, and the export dropped them.
- **Fix:** An order whose options affect its trades has the action `new_stop` or `new_with_options`, which the script reader refuses. It skips rejected orders, which traded in a venue without the original limits. The export of `requests` has the options. A script still has no auctions.
- **Test:** `exports_no_order_with_options_as_a_plain_one`, `skips_or_refuses_the_exported_rows_that_a_script_cannot_send`.

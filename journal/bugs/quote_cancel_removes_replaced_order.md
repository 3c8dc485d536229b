# The cancel of a quote removed an ordinary order

Status: fixed

- **Found by** the independent test of the FIX area, as a lead.
- **Symptom.** A replace of order 1 to a quote's reserved id was rejected. A quote then had that id and was removed. A cancel of the quote removed order 1.
- **Cause.** The gateway kept the reserved id as an alias. Only reports end one, and a quote has none. [The ledger's copy of this](rejected_replace_blocks_quote_cancel.md) was fixed earlier.
- **Fix.** A replace to a quote's id gets no link.
- **Test.** `cancels_no_order_by_the_id_of_a_quote_that_a_failed_replace_has_named` in `crates/lotus-gateway/src/aliases/ledger_tests.rs`.

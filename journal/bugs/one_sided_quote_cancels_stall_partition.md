# Open: `one_sided_quote_cancels_stall_partition`

- **Found by:** the independent test of the ledger area.
- **Symptom:** One second's worth of a market maker's one-sided quote cancels, which cancel nothing, stalls its partition for seconds.
- **Cause:** `continue_withdrawal` (crates/lotus-ledger/src/quotes/withdrawal.rs) visits each instrument that has a bit in `Maker::sessions`, and clears the bit only if both sides are canceled. `finish_withdrawal` charges only for the canceled quotes.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/ledger/one_sided_quote_cancels_stall_partition.py`, which is expected to fail.

# Open: `symbol_mass_cancel_stalls_nodes`

- **Found by:** the independent test of the sizes area.
- **Symptom:** An operator's mass cancel of one large instrument runs at once, and with many stops it makes all nodes drop their links.
- **Cause:** lotus-ledger/src/protection/cancel_jobs.rs, `try_start_jobs`, returns false for `Scope::AllSessions`, so the sweep is one command. Within it, lotus-book/src/selection.rs, `Selection::add_book`, adds all waiting orders (stops and auction-only orders) in a single step of 3 million reductions. That holds every replica's thread for 0.2 s at the same moment: each node logs "the local node was paused", suspects its peers and resets its links.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/sizes/symbol_mass_cancel_stalls_nodes.py`, which is expected to fail.

# A credit synchronization completes without a peer's totals

Status: fixed

- **Found by:** reading the switchover of the standby site, and then reproduced in the simulator.
- **Symptom:** after a forced recovery, a firm with a credit limit of 31 had live orders worth 41.
- **Cause:** the allocator passed a peer's page as soon as it had *appended* the `Merge`. A leader that stops serving, as in a failed hand-over, drops the
  commands that it has not proposed, and can serve again in the same term. `CompleteSynchronization` then followed, and the partition used a share that its lost history had given away.
- **Fix:** a page is passed only when the applied ledger has every gift that it lists, so a page with news is fetched twice. Waiting for a page that
  changes nothing at all would never end while the peer trades, because it also has the traded values.
- **Test:** `does_not_complete_a_synchronization_whose_merge_an_interruption_has_dropped` in `lotus-sim`.

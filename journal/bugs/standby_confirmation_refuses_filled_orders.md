# A FIX standby's gap fill or confirmed expiry got filled orders refused

- **Found by** the independent tests of the standby and connectors areas, as `gap_fill_before_slow_reset_refuses_filled_orders`,
  `standby_confirms_expiry_refuses_filled_orders` and `reset_withholds_refusals`. Their scripts were lost and have not run on the fix.
- **Symptom.** A primary resent filled orders and got 380=4, after a standby had gap-filled them and restarted the numbers by a slow clock, or had confirmed `Reports expired`.
  Reading showed the same for `History changed`, whole-second times and a checkpoint of 0.2.0. A single engine got 380=0 for lost orders after its own 141=Y.
- **Cause.** The checkpoint listed the known ways in which a replay can omit a report, and the venue refused in every other case.
- **Fix.** [One rule](../fix-recovery.md#when-a-resent-request-is-refused) replaces those cases: each report that a confirmation covers adds its request to a stored set, and only a request outside it is refused.
  Costs: for 4 minutes after a confirmed `Reports expired` or `History changed`, lost requests get 380=0. So can those after a restart of the numbers within 4 minutes of the first logon since 0.2.0.
  Request ids follow `SendingTime`, so an engine that takes over with a slower clock can get a retryable refusal for a request that it sends before the replay's end.
  The load generator predicts those ids to check its history, which the first version overlooked and the simulator showed. Both ends now use `RequestIds`; an older generator's FIX history no longer matches the journal.
- **Tests.** crates/lotus-fix/tests/acceptor/refusal_model.rs. Its three tests fail without the fix.

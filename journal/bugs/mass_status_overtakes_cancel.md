# A mass status overtook the session's earlier cancel

- **Found by** the independent test of the record area.
- **Symptom.** A list showed an order as live, and its `Canceled` followed.
- **Cause.** The cancel waited in a mailbox, and a mass status passes through none.
- **Fix.** The sequencer holds a mass status behind the session's earlier cancels and status requests in its scope.
  Mass cancels and kill switches still wait for nothing.
- **Test.** `lists_orders_only_after_the_sessions_earlier_cancels` in crates/lotus-sim/src/tests/requests.rs.

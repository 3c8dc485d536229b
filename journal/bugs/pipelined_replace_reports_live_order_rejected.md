# The second of two pipelined FIX replaces reported a live order as rejected

- **Found by** the independent test of the FIX area.
- **Symptom.** When the first replace failed, the second got 39=8 and 37=NONE.
- **Cause.** Only cancels carried the earlier ids of their order, so the ledger found no order for the rejection.
- **Fix.** A FIX replace carries up to eight earlier ids. They only select the state in the rejection.
- **Test.** `reports_the_live_order_when_it_rejects_a_replace_of_a_failed_replace` in
  crates/lotus-sim/src/tests/fix_requests.rs.

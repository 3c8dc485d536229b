# A replayed report removed the label of a new FIX order

- **Found by** the independent test of the FIX area.
- **Symptom.** Orders that were sent during a replay were journaled without their `ClOrdID`, and their resends were
  refused although they were live.
- **Cause.** Any report removed the label with its request id, also a replayed one of another partition.
- **Fix.** A label is removed when its own request completes.
- **Test.** `keeps_the_label_of_a_held_order_whose_request_id_another_partition_replays` in
  crates/lotus-sim/src/tests/fix_requests.rs.

# A request id was accepted again in another partition

Status: open

- **Found by** the independent test of the core area.
- **Symptom.** After a new login, an order with an id that the session had used in another partition was accepted.
- **Cause.** The gateway compared it only with the target partition's highest id.
- **Fix.** An order or replace must exceed the highest id of every partition that has attached the connection. An id
  of a partition that has not attached yet still passes, since waiting would let one unavailable partition block the
  others. So does that of a cancel.
  No complete fix exists. Partition A accepts an order directly after a login although partition B is unavailable,
  as the protocol promises. Whether the session's last connection has used its id in B is recorded only in B. Recording
  every id in A too would make the orders of B depend on A.
- **Test.** `declines_an_order_whose_request_id_an_earlier_login_has_used_in_another_partition` in
  crates/lotus-sim/src/tests/requests.rs.
  `known_issue_request_id_repeats_across_partitions` shows what remains.

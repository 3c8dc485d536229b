# After a reset, a resent FIX status request got no outcome

- **Found by** the independent test of the connectors area.
- **Symptom.** A status request with the number and `ClOrdID` of its order was never answered.
- **Cause.** The key of a request in doubt had only those two fields, so the order's acknowledgement counted as its
  outcome.
- **Fix.** The key includes the message type and tag 41 or 790.
- **Test.** `distinguishes_a_resent_status_request_from_its_order_with_the_same_number` in
  crates/lotus-fix/tests/acceptor/recovery.rs.

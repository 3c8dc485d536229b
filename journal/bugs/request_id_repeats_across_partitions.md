# A request id was accepted again in another partition

Status: fixed

- **Found by** the independent test of the core area.
- **Symptom.** After a new login, an order with an id that the session had used in another partition was accepted.
- **Cause.** The gateway compared it only with the target partition's highest id.
- **Fix.** [The gateway issues request ids](../request-ids.md). The gateway checks an id against its connection's own range, which needs no partition.
- **Test.** `declines_an_id_of_an_earlier_login_in_every_partition_before_and_after_its_attach` in `crates/lotus-sim/src/tests/request_ids.rs`.

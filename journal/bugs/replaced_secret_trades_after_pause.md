# A replaced secret traded at a node that had been paused

- **Found by:** the independent test of the admitted area.
- **Symptom:** A node was paused during `replace-secret`. When it resumed, a login with the old secret superseded the member's
  connection and traded.
- **Cause:** Only the gateway checked a secret, against its own records.
- **Fix:** Each replacement has a control record with its version. An attach, and the read of a FIX checkpoint, carry the versions
  that the gateway knew at the login, outside the logged command. The leader refuses them if it knows a later replacement, or if
  neither node has the records that the ledger reflects. Partitions also log `FenceSessions`, which voids the requests of a
  connection that had attached before. The check stores no version in the ledger, so a restore locks nobody out. Cost: new peer
  frames and a new command; a login is told to retry until its partitions have applied the replacement.
- **Test:** `accepts_no_order_with_a_secret_that_was_replaced_while_its_gateway_was_paused` in
  `crates/lotus-sim/src/tests/logins.rs`.

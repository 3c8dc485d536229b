# Live reference data

**Problem.** Instruments, firms and logins must change while the venue runs. The control group is in neither the order path nor a replay, and a node's copy of it can be old.

- Records in the control group override the CSV files. Importing the files instead would put 60,000 logins into its log before the first order.
- Each partition's leader copies what affects outcomes into its own log: listings, risk limits and revocations.
- Comparing values would let a leader with old records revert a tick size or a limit. The ledger therefore stores the version that it reflects, and a leader proposes only the records after it. The version is paired with the cluster id, because a restored journal meets a new control log.
- A revocation also starts a new session epoch, which voids orders that a gateway with old records still forwards, and the leader drops that session's attaches.
- The operator's kill switch is not a record. It is needed most when something is broken, so it goes to the partitions directly, with a random id that makes repeating it safe.

# The kill switch of a deleted firm blocked the finalization

Status: fixed

- **Found by** the independent test of the operator's tools.
- **Symptom.** Under 0.1.0 a firm's kill switch was engaged and its rows were deleted. `upgrade finalize` asked to repeat or release that switch, and both commands answered that the firm does not exist.
- **Cause.** The check took every firm that a ledger knows.
- **Fix.** It leaves out a firm without a record, which has no login. The switch stays in the ledgers.
- **Test.** `finalizes_an_upgrade_beside_the_kill_switch_of_a_deleted_firm`.

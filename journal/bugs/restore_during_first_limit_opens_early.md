# A partition could open after a restore before it had found a firm's orders

Status: fixed

- **Found by** tests of a restore, a forced recovery, a promotion and a switchover between two steps of a job. Every job was completed and answered once.
- **Symptom.** If the history ended at the start of the scan for a first credit limit, the partition did not wait for its peers' credit totals, although the firm had live orders.
- **Cause.** It waited only for a scope with an open value, which the scan had yet to add.
- **Fix.** It also waits while a scan is incomplete.
- **Test.** `opens_no_instrument_after_a_restore_while_an_exposure_is_incomplete` in `lotus-ledger`. The jobs have `completes_and_answers_each_kind_of_job_after_a_restore` there, and `interrupted_jobs.rs` in `lotus-sim`.

# A cancel waited behind another firm's long command

Status: open. The account below did not end it: another firm's cancel still waits behind a large mass cancel if its requester logs in again. `tests/known-issues/admitted/cancel_waits_behind_long_command.py` is expected to fail.

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** A cancel waited 0.4 to 1.2 s behind a mass cancel of a million orders, or a large sweep.
- **Cause.** A partition applied its commands in order, each to its end. This entry once said that no fix exists, because the manual promised an atomic mass cancel and any number of fills.
- **Fix.** [Both promises changed](../cancel-jobs.md): a large mass cancel runs in steps, and an order's fills have a limit.
- **Tests.** `crates/lotus-ledger/src/tests/cancel_jobs.rs`, and `answers_another_firms_cancel_during_a_large_mass_cancel` in `lotus-sim`.

# A cancel waited behind another firm's long command

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** A cancel waited 0.4 to 1.2 s behind a mass cancel of a million orders, or a large sweep.
- **Cause.** A partition applied its commands in order, each to its end. This entry once said that no fix exists, because the manual promised an atomic mass cancel and any number of fills.
- **Fix.** [Both promises changed](../cancel-jobs.md): a large mass cancel runs in steps, and an order's fills have a limit.
- **Tests.** `crates/lotus-ledger/src/tests/cancel_jobs.rs`, and `answers_another_firms_cancel_during_a_large_mass_cancel` in `lotus-sim`.

## A login or a fence still completed the mass cancel

The independent test showed the old delay, 0.3 s for 800,000 orders, when the requester logged in again. After an attach or a fence a request without a report counts as void, so the ledger first
completed the job. So did a change of phase, a listing and most other commands. From rules version 5 [none of those does](../jobs.md#the-outcome-after-a-login-or-a-fence). The requester's new
connection waits for the outcome instead, and its requests in that partition are refused until then.

Tests: `continues_a_mass_cancel_in_steps_after_its_requester_has_reconnected` and `continues_a_mass_cancel_in_steps_after_a_fence` in `lotus-sim`, and the cases "… during a mass cancel" of `bounds_the_cost_of_each_entry`.

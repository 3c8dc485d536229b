# A probe that was resumed in a closed market stayed closed

Status: fixed

- **Found by** the independent test of the ledger, by reading.
- **Symptom.** The probe rejected orders until the market's next change of phase.
- **Cause.** A resumption gives an instrument the market's phase. The leader looks for further steps only if the counts of the phases show one, and those omitted the probes.
- **Fix.** They count the probes that neither trade nor are halted. Only the leader's proposals change.
- **Test.** `has_a_step_ahead_for_a_probe_that_is_resumed_in_a_closed_market` in `lotus-ledger`.

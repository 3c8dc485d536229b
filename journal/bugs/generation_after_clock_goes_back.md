# A generation reused numbers if the clock had gone back

Status: open for the numbers alone; no fix exists

- **Found by** the design of generations (`history-generations.md`).
- **Symptom.** With the clocks an hour behind, a second restore gave new fills the numbers of lost ones.
- **Cause.** A generation starts at the time in microseconds. If that was below the surviving numbers, it continued directly after them.
- **Fix.** A leader whose clock is behind the log time or the numbers skips at least 10^12 numbers. The remainder still follows the clock, so two restores of one backup differ. Only the proposal changes, so old logs replay as before.
  - The fork count of a forced recovery [is a time](returning_gateway_diverges_all_replicas.md) too, and exceeds that of every lost one that a reachable node knows. A clock that is more than 16 s behind it causes the same skip.
- **Cost.** Until the clock reaches that number, within 24 days, each rebuild of the partition takes one second longer.
- **What remained.** The lost history contains a generation, nothing that survives shows it, and the clocks have gone back to before its end. A lost history that averaged a million events per second in one partition has the same effect.
  - No choice of numbers fixes it. Restore one backup at the clock reading T, lose that cluster, and restore the backup again at the reading T. Both restores have the same input, so the second can select whatever number the first did. Random numbers would only make that unlikely, and would give up the order that identifies a number's generation. A counter beside the backup misses its copies.
  - The same holds for the rank of two forced recoveries from one disk. If the later has the earlier clock reading, a node that returns from the first stops the partition until another override, and its control records replace the newer ones.
- **Second fix.** [Random ids](../recovery-identity.md) beside the numbers and the terms.
- **No fix exists for the numbers.** In one run a backup is restored once, at the clock reading T. In the other it was restored before, that cluster published numbers and was lost, and the clock has gone back to T. The new cluster has the same files, clock and random bytes in both. Whatever number it gives first, the lost cluster can have used it, because a generation's numbers rise without a bound other than their 64 bits. Only the id beside the number tells the two apart.
- **Tests.** `known_issue_generation_after_clock_goes_back` is an expected failure. `reuses_no_number_after_the_clocks_have_gone_back` and `exceeds_the_numbers_of_a_lost_generation_that_a_gateway_knows_after_the_clocks_go_back` in `lotus-sim`. For the ids: `keeps_a_revocation_and_serves_when_a_gateway_returns_from_an_earlier_override` there, and `refuses_a_lost_position_whose_number_recurs_after_the_clock_goes_back` in `lotus-ledger`.

A second reader could not refute the proof.

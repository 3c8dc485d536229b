# An idle partition kept refusing orders after slow syncs

- **Found by** the independent test of the overload area.
- **Symptom.** 15 s after the disks had recovered, every order with a lifetime of 15 ms still got `DeadlineExpired`.
- **Cause.** The leader subtracts its estimate of the commit latency from each deadline, and only a commit updated
  that estimate.
- **Fix.** The estimate is discarded after 100 ms without a proposal.
- **Test.** `discards_the_latency_estimate_of_an_idle_partition` in crates/lotus-partition/src/leader/admission.rs.

# A FIX resend of an earlier connection's messages omitted 912=Y and message r

- **Found by** the independent test of the connectors.
- **Symptom.** An engine requested confirmed messages again after a new logon. It got the listed orders and the cancels, but not the end of their mass request.
- **Cause.** A rewind repeated a summary only from the connection's stored responses, which lack those of earlier connections and old ones.
- **Fix.** A rewind rebuilds the summary, with its original id and time, once it has repeated every partition's outcome, unless the stored copy is waiting.
- **Limit.** Refusals are not journaled, so the summary of a request that some partition has refused is not rebuilt. Nor is one while 4,096 others await a partition. That was [another bug](resend_omits_some_mass_summaries.md).
- **Tests.** `repeats_the_summary_of_an_earlier_connection_once_in_each_rewind` and `repeats_a_summary_only_after_every_part_although_a_rewind_restarts` in
  `crates/lotus-fix/tests/acceptor/rewinds.rs`.

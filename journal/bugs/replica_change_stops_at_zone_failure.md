# A zone's loss stopped a group that was between three and five voters

- **Found by** a review of [the design of five replicas](../five-replicas.md#growing-and-shrinking).
- **Symptom.** A group with four voters stopped if the zone with two of them failed, until that zone returned.
- **Cause.** A step changed one voter, so the group passed through 2+1+1: for three commits when it grew, and for the whole backfill of a remaining voter when it shrank.
- **Fix.** From cluster version 5, [a joint configuration](../membership-changes.md#between-three-and-five-voters) of the three and the five. Release 0.4.0 would read that entry as another quorum, so a cluster keeps the single steps until its upgrade is finalized.
- **Tests.** `survives_the_failure_of_any_zone_at_every_step_between_three_and_five_voters`, and the others in `resizing.rs`.

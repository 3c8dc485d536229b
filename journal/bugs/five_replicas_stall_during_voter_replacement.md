# Three of five replicas accepted no forced recovery during a demotion

- **Found by** group seed 9100883095 in [the final check of 0.4.0](../final-check-0.4.0.md), and four later ones.
- **Symptom.** Two of five nodes were dead and a third was in Recovery. `force-recovery` refused, although a majority of the replicas ran, and the status named no cause.
- **Cause.** The leader had removed the vote of the third, which the first dead node blocked. After the second failure the survivors were two of four voters.
- **Fix.** If three of five target voters run, and two of them are among four voters, the plain command makes the most recent replica the sole voter. It keeps what a plain override keeps. The simulated operator uses the same predicate, `GroupStatus::lacks_demoted_voter`.
  - The plain command must not start a second venue if the missing nodes are merely cut off. Two of four voters are no quorum, but could become one by demoting a second blocked voter. So five replicas now keep four voters. Cost: a third replica that reboots while one is dead and another has no vote waits for one of those.
  - Rejected: removing the dead voter instead of the blocked one. The group would never settle while that node is down. Withdrawing an uncommitted demotion helps only until it commits.
- **Tests.** `forces_three_of_five_replicas_during_the_demotion_of_one_of_them`, `forces_three_of_five_replicas_after_a_random_demotion` and `finds_a_sole_voter_if_the_running_majority_includes_a_demoted_voter`.

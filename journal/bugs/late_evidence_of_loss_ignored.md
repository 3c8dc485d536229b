# Late evidence of a loss was ignored

- **Found by** the independent test of the admitted area.
- **Symptom.** Three replicas returned with old disks while the only witness was paused. When it resumed, the partition kept trading.
- **Cause.** The same disks elect the same term, so the new log contained the lost position. Evidence was also missed once its index had left memory, and a witness replaced it with any position of a later term.
- **Fix.** Three parts.
  - When a quorum of voters has restarted, it skips up to 65,535 terms. The number is the sum of a random value of each, so they agree and hold one election. Raising a term is always safe in Raft, and the skip never reaches the fork count. A quorum is the condition, not all voters, because two old disks beside a paused third reuse a term too. Random bits in every term were rejected: a hand-over needs `term + 1`.
  - A position before the log's base is looked up in the archive. A gap proves nothing.
  - A witness keeps a position that a later term displaces until it has sent it to a quorum of the voters three times.
  - Cost: terms no longer count elections. Two histories still share a term once in 65,536 rollbacks.
- **Tests.** `stops_on_evidence_whose_index_the_new_log_has_reached_or_archived` (planted bugs `ReuseTerms` and `SkipArchiveLookup`) and `stops_on_evidence_whose_holder_first_learns_of_a_later_term` (`OverwriteEvidence`).
- **Group seeds**, for all changes to Recovery, transfers and membership in this release.
  - 900000000 to 900999999: four failures, none of safety. Three came from [expired gaps](retention_of_one_node_deletes_everywhere.md). In 900539365, a restart of the replica process forgot that the write which removes the initial marker was pending. All four are fixed, and are tests.
  - 910000000 to 910999999, with those fixes and the restart tokens: no failure.
  - 940000000 to 940999999, after the wider forced range and the detection of hung disks: no failure.
  - 950000000 to 950999999, with [the last change to the proof of loss](returning_gateway_diverges_all_replicas.md): [one failure of progress](group_seed_promotes_learner_late.md).

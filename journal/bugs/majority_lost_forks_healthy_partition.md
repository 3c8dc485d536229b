# `--majority-lost` forked a partition that still had its majority

- **Found by** the independent test of the operator's tools.
- **Symptom.** A standby that was cut off from its peers, but answered the command, became the only voter while the leader kept trading. The leader's later trades were lost.
- **Cause.** The command asked only the most up-to-date replica whether it reaches a quorum, and in a tie that was the highest node id.
- **Fix.** It skips a group in which a replica serves, or in which a majority of the voters answers and holds data.
- **Test.** `forces_no_survivor_that_is_only_cut_off_from_an_answering_majority`.

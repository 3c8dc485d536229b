# A forced recovery renumbered trades that the survivor knew to be committed

- **Found by** the random sequences of procedures in the simulator, in 3 of 150 seeds.
- **Symptom.** The survivor was a deposed leader, and an emptied replica won the election. Confirmed trades got new ids, back to the start of that replica's log.
- **Cause.** That replica knew the survivor's commit index only as part of its majority position, which is ignored once a node reports a commit of a later term.
- **Fix.** A probe answer carries the commit position separately. It only shortens the forced range, and changes no vote or commit.
- **Cost.** One more field in a peer message.
- **Test.** `keeps_the_numbers_that_a_deposed_leader_has_committed_if_an_emptied_replica_leads` in `lotus-sim`.

# A restarted leader hid a promise that it had counted

Status: fixed

- **Found by** the model of [restarts](../restart-without-everyone.md), in the rule that it was not written for. Millions of group seeds had missed it.
- **Symptom.** Among five voters, L and R store an entry, and R loses its disk. A, B and C answer R's probe without the entry. C then stores it, and L commits it with R's old
  acknowledgement. L loses its disk too, and only then answers R. R's round is complete without the entry, so R, A and B can elect a leader that lacks it.
- **Cause.** The answers of one round are not simultaneous. The argument relied on the leader's answer, which is worthless if the leader has restarted.
- **Fix.** If a member that answers is itself in Recovery, only a second round counts. After the first, nobody can count an old promise, so the second sees every commit that used one.
  A resumed leader that lacks its unsynced entries would have allowed the same among three voters.
- **Cost.** One more round trip when several replicas restart together.
- **Test.** `repeats_a_round_that_a_restarted_leader_has_completed`, with the planted bug `SkipSecondRound`, and the same defect in the model.

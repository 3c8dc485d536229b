# A restarted replica never answered its leader

- **Found by** the group simulation, seed 1100244665.
- **Symptom.** A replica was ready and answered heartbeats, but received no entry until the next election.
- **Cause.** Its probe round spent its vote, so its rejection of the leader's first append awaited the next write. Recovery ended in the same flush and set the vote back to the stored value. That write was then never issued, and all later replies queued behind the first.
- **Fix.** A write is issued once anything awaits its number.
- **Test.** `answers_an_append_when_recovery_restores_the_stored_vote_within_one_flush`, with the planted bug `OmitAwaitedWrite`.

# A new ITCH session can get the name of a lost one

Status: fixed

- **Found by** the design of generations (`history-generations.md`).
- **Symptom.** If a generation starts a multiple of 11 h 6 min 40 s after one that is lost, within half a second, it gets the same name. A receiver's position in the lost session is then served the new history.
- **Cause.** The name has five digits, and a restored cluster knows nothing of the generations after its backup.
- **Fix.** The five characters are in base 36, and the generation's [random id](../recovery-identity.md) selects them. Ten characters cannot be unique among arbitrarily many restores of one backup, so the manual states the chance, 1 in 42 million. It no longer depends on any clock.
- **Test.** `names_the_itch_sessions_of_two_restores_apart_at_the_same_clock_reading` in `lotus-ledger`.

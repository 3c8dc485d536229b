# A client that was superseded during its first replay took the session back

**Found by.** The independent test of the clients and connectors.

**Symptom.** It raised its epoch and logged in again, which stopped its successor permanently.

**Cause.** Only `ReplayComplete` counted as proof of an attach, so the successor was taken for an earlier client with a fast
clock.

**Fix.** In both libraries a report, `ReportsExpired` or `GenerationStarted` proves it too. A client that is superseded
before any of them cannot tell the two cases apart, and still retries once.

**Test.** `test_takes_any_part_of_a_replay_as_proof_of_the_attach` in `python/tests/test_package.py`, and
`stops_when_it_is_superseded_during_its_first_replay` in `crates/lotus-client/tests/client/failover.rs`.

# Commands waited for their whole timeout on a standby site

Status: fixed.

A sealed partition has no serving leader, which the commands took for an election.

| Command | Before | Now |
|---|---|---|
| `trade-file`, `end-day`, `cut-journal`, `break-trade` and the risk queries on a standby site | failed after 60 s with "no leader" | fail after 1 s, and name the other site |
| A revocation, kill switch or halt that a switchover overtakes | the same | the same |
| A revocation that commits just before the switchover | failed after 60 s, although it was in effect | succeeds, because a seal waits for the reference data |

Tests: `confirms_the_reference_data_of_a_sealed_partition`, and the two-site test of `crates/lotus/tests/members`.

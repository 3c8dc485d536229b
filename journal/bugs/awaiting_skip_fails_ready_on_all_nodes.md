# A partition that awaited a skip made every node unready

Status: fixed

- **Found by** the independent test of the operator's tools.
- **Symptom.** Beside a dead node, one partition waited for the votes to skip a command. Every node answered `/ready` with "a replica is rebuilding its books", although the other partitions traded.
- **Cause.** Every phase in which a replica applies no entries counted as a rebuild.
- **Fix.** Only a rebuild counts. That also covers a leader that awaits a choice after a forced recovery, or votes on its digest.
- **Test.** `skips_no_command_with_the_vote_of_a_process_that_has_ended` in `lotus-sim` checks the readiness of the waiting replica.

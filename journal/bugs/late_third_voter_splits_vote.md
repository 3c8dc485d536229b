# A late third voter splits the vote of five replicas

Status: fixed

- **Found by** cluster seed 3,201,320 at `a7e075d2`, in which a partition accepted no order for over 1 s.
- **Symptom.** Two of five replicas failed, and the third survivor noticed that 450 ms late, because an earlier delay had raised its timeout. The election then took another 500 ms.
- **Cause.** The other two survivors had both started a pre-vote by then, one stagger apart, and each had the other's grant. The third answered both deferred requests at once, so both became candidates. With three survivors of five a candidate needs every vote, and the next round waits for the election timeout.
- **Fix.** A voter that abandons its leader answers only the best deferred pre-vote: by log, and then by preference. The other pre-candidate is still free to vote. Nothing here affects safety.
- **Test.** `grants_only_the_best_of_the_deferred_pre_votes` in `crates/lotus-replication/src/consensus/tests.rs`.

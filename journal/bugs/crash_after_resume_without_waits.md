# After `resume-without`, a crashed process did not rejoin beside a dead node

Status: fixed

- **Found by** the independent test of the consensus area.
- **Symptom.** Node 1 was resumed without node 0, which later returned. Node 2 died, and node 1 crashed and then waited for it.
- **Cause.** Node 0 had missed the probes that revoke an id, so it kept the old id of node 1. A voter asked only for missing ids.
- **Fix.** A voter asks for each id on every new link, until it arrives. Argument: the answer comes from a running process whose round has completed, as for a missing id, and replacing the old id only revokes one. Cost: one request and answer for each group and new link.
- **Test.** `resumes_after_a_crash_with_a_voter_without_which_it_has_resumed_earlier`. `restart_model.rs` has the step as `ConfirmLineage`.

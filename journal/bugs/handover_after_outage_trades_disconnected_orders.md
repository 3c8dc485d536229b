# The second leader after an outage filled orders whose cancel was overdue

- **Found by** the independent test of the core.
- **Symptom.** A partition's three replicas restarted. The first leader handed over within 90 ms, and its successor filled orders whose grace period had ended 3 s earlier.
- **Cause.** A standby opened its gate as soon as it saw a leader, although that leader's gate was still closed.
- **Fix.** From cluster version 5, a standby with a closed gate asks its leader, and opens it only once the leader's is open. Nothing is sent while the gates are open.
  Two other rules were considered. Opening after some seconds of one leader guesses, and a standby's own scan of the sessions would make [a node that is elected just after its start](restarted_leader_waits_for_disconnect_gate.md) wait for 1 s again.
- **Test.** `cancels_before_the_second_leader_after_an_outage_accepts_an_order` in `lotus-sim`.

# Planned operations miss deadlines

Status: open

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** A rolling restart missed 5 ms in 44 of 138 seconds, and for 40% of the requests in its worst one, and a drain missed 1.3% or more of a second.
- **Cause.** One step refuses by design: a session that has not moved after 250 ms gets `Unavailable` for its orders until it has every outcome. A FIX or
  version 1 session cannot be asked to pause, so this affects one that always has a request in flight. In the simulator, a FIX session with 10,000 orders/s lost 11 of them, which is one commit
  (`refuses_a_busy_fix_session_for_only_one_commit_before_a_planned_logout`). No other step was found that refuses.
  - The simulator ran 16 nodes with syncs of up to 0.6 ms and 16,000 orders/s through four restarts and a drain. In 8 seeds no order was refused or took over 5 ms.
  - On 6 simulated nodes, syncs of up to 1 ms also missed nothing in 4 seeds. With 1.5 ms, 4 of about 130,000 orders took 5.2 to 5.7 ms, and none was refused.
  - On 6 real nodes of a busy host, with `order_deadline=200ms` and `failure_timeout=1s`, a drain refused none of 36,426 requests and a rolling restart none of 139,348.
  - On 6 sharded nodes under `steady`, one drain refused 237 requests, in a second with a p99 of 5.7 ms. A second before the drain had 6.6 ms and 141 refusals.

  An order that meets a hand-over waits for up to two further commits. That suggests that the misses are those of commits that are already near the deadline.
  The measured rolling restart had 0.9% of steal time, and about 1% causes misses without any operation. The simulated nodes had unlimited CPU time, so the cost of moving
  thousands of sessions is not excluded.
- **Why that step cannot go.** Such a session sends until it reads the `Logout`, after which its engine takes no outcome on that connection. Take the last order whose outcome
  precedes the `Logout`: the session sends more during that order's commit. Each of those is refused, or ignored, or sequenced and acknowledged only after the next login, which
  takes stock QuickFIX over a second. The last two leave the member without an answer for longer, and one commit is the least that the refusals can last.
- **Not fixed.** No defect was found, so no change was tried.
- **Test.** The known-issue script `planned_operations_refuse_orders.py`. An idle release build of its three nodes passes. A debug build on a busy host misses 5 ms also without the trigger.

## Second reading

Verdict: holds for the FIX refusals at a stop; the missed 5 ms have no proof.

- The connection must end with its machine, and FIX 4.4 has no message that pauses a sender. Waiting for an instant without a request in flight is unbounded for a busy session. Closing the receive window only queues the orders silently in the member's socket.
- Passing the socket to a new process would cover neither a drain nor a reboot, and would hold the orders during the start.
- A retryable refusal for one commit is therefore the least harm, and is no late acceptance.

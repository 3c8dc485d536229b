# Loosened checks

A review of the history since 0.1.0 listed the tests and checks that had been deleted, loosened or exempted. Each was then judged
against the current code. The new tests exposed no defect of the venue. Names in brackets are the [planted bugs](planted-bugs.md)
that they catch.

## Restored or replaced

**The 1 s failover.** CI's fault check allows a gap of 60 s and raises the timeouts. That stays, because real processes on a loaded
host cannot keep the bound. The simulator's seeds already asserted it, but with a random deadline, fault and node.
`accepts_orders_within_a_second_of_each_fault_of_the_leader` asserts it with the default timeouts, on quiet and busy links, for a kill,
power loss, pause, two kinds of cut and a slow disk [`DelayCampaign`]. That defect fails neither the slow disk nor half of the cuts.
No test in CI asserts the bound on real processes.

**Three scripts that wait for quiet links.** They cover the failover after `failure_timeout`, and stay. Each has a counterpart
`*_after_a_fast_failover`, which requires a new leader within 20 ms [`IgnoreLateness`] and then checks the outcome
[`ResendExpiredOrder`, `AcknowledgeOnOneCopy`].

**The sequencer's `interruption_time`** had no test. `sequences_no_order_that_was_queued_before_the_leader_stopped_serving` shows that
the guard drops such orders [`IgnoreInterruption`]. It does not show the duplicate that the guard prevents, which also needs a dropped
fence: about 350 runs with bursts and a small `max_backlog_bytes` produced none without the guard.

**Trade breaks.** The history checker copied their contents from the journal. It now derives both sides and the last price from the
earlier reports, and rejects the break of a missing or broken trade. Its tests damage each in a constructed history, and
`breaks_a_trade_once_across_a_failover_or_restart` applies it to the venue's own breaks.
Still unchecked: the reference price, the volatility anchor, the last price if no other trade of the day stands, and a trade
that precedes a generation, the removal of a reference price or the partition's last 65,536 reports.

**The bench's run with request id 2^64-1** also excused unrecorded sessions and missing reports. `omits_max_request_id` now excuses only
that id (`exempts_only_the_max_request_id_if_the_recording_omits_it`).

**The FIX proof-of-loss scenario** restarted all ten nodes. It now also runs in its earlier form, in which six stay up.

**The removal of a possible last holder** was tested with that node running, and failed whenever the node proved first that it lacked the
entries too, which makes its removal safe. The node now holds the entries and is down, as in the manual's case. The assertions are unchanged.

**Learners** were all exempt from `check_surviving_history`. Only one that has left its group is exempt now.

## Not changed

| Check | Verdict |
|---|---|
| The book's memory: reuse instead of return, and 300 bytes per order instead of 256 | Weaker. The [order pool](order-pool.md) keeps its peak, so the old test needs a change of the product. |
| The plan with a slow archive that once stalled | Not resolved. Such plans run again, but the stall has no known cause or regression test, and was not reproduced. `MIN_CATCH_UP_BYTES_PER_SECOND` matches the stated condition that a standby copies faster than the log grows. |
| The audit ignores "the book failed on" | Justified: it needs a poisoned command and a partition that awaits an operator, whose skip record can be lost. It does not confirm that the failed command is the poisoned one, and the comparison of replicas ends there. |
| The deadline check omits the first 100 ms and three fault periods | Never stricter. It measures the state after detection, and bounds no miss before that. |
| `split_percent = 0` in the test of a resend behind a cancel | Justified: both orders must arrive together. It catches `ResendBehindCancel`. |
| `FixResend` may be checked zero times in CI | A gap. A resend depends on timing there, so a required count would fail at random. The simulator covers resends [`RefuseResentEarly`]. The tool's other [omissions](../docs/internals/fault-check.md) remain. |
| The fault check's FIX client accepts 380=1, and a fill without tag 851 | Justified: the manual specifies both. |
| Proof-of-loss witnesses in one group seed of eight | Never stricter. The other seeds show that Recovery is safe without a witness. |
| Tests deleted with process links, the earlier attaches and the standby delay | Justified, since the features are gone. `logs_out_a_superseded_connection_that_has_sent_no_request` covers the idle superseded login. The other login tests were not compared one by one. |

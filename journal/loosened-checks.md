# Loosened checks

A review of the history since 0.1.0 listed the tests and checks that had been deleted, loosened or exempted. Each was then judged
against the current code. The new tests exposed no defect of the venue. Names in brackets are the [planted bugs](planted-bugs.md)
that they catch.

## Restored or replaced

**The 1 s failover.** CI's fault check allows a gap of 60 s and raises the timeouts. That stays, because real processes on a loaded
host cannot keep the bound. The simulator's seeds already asserted it, but with a random deadline, fault and node.
`accepts_orders_within_a_second_of_each_fault_of_the_leader` asserts it with the default timeouts, on quiet and busy links, for a kill,
power loss, pause, two kinds of cut and a slow disk [`DelayCampaign`]. That defect fails neither the slow disk nor half of the cuts.
`accepts_orders_within_a_second_of_each_fault_of_a_standby` applies the same faults to a standby. No test in CI asserts the bound on real processes.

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
| The book's memory: reuse instead of return, and 300 bytes per order instead of 256 | Weaker. The old test is restored as [an open bug](bugs/order_pool_keeps_peak_memory.md). The limit stays at the 300 bytes that the manual states. |
| The plan with a slow archive that once stalled | Restored: such plans run again. That one archived 15 KB/s per group, less than its members wrote, so backpressure could not end. It was not reproduced. `MIN_CATCH_UP_BYTES_PER_SECOND` matches the stated condition that a standby copies faster than the log grows. |
| The grace period counts across a refused login | Looser, and justified: a refused login is never attached, so the checker had [blamed a right cancel](failing-seeds.md). A login without an answer still ends the interval. |
| Two tests of waiting replays occupy the standbys' job queues too | As strict: a replay [asks the standbys after 250 ms](bugs/short_scan_steps_evade_hedge.md), so only that keeps it waiting. No assertion was removed. |
| The audit ignores "the book failed on", and `AwaitingSkip`, which is the same failure | Justified: it needs a poisoned command and a partition that awaits an operator, whose skip record can be lost. Any other panic of a book is a violation by itself. The comparison of replicas ends there. |
| The deadline check omits the first 100 ms and three fault periods | Never stricter. It measures the state after detection, and bounds no miss before that. |
| `split_percent = 0` in the test of a resend behind a cancel | Justified: both orders must arrive together. It catches `ResendBehindCancel`. |
| The fault check's FIX client accepts 380=1, and a fill without tag 851 | Justified: the manual specifies both. |
| Proof-of-loss witnesses in one group seed of eight | Never stricter. The other seeds show that Recovery is safe without a witness. |
| Tests deleted with process links, the earlier attaches and the standby delay | Justified, since the features are gone. `logs_out_a_superseded_connection_that_has_sent_no_request` covers the idle superseded login. The other login tests were not compared one by one. |

## Changed during the fixes for 0.3.0

A second review, by a model that wrote none of these changes, judged each of them.

| Change | Verdict |
|---|---|
| The group simulation's history check ignores a source's entries before its first index | Justified. That source's own retention has removed them, and `RemovedHistory` rejects any other rise of the index. The gap must still precede a removal. |
| A `Close` also ends the view of an earlier link | Justified. The model could lose a link's end for good, which TCP and the keepalive exclude. Seeds 0 to 59,999 also pass without the change. |
| `removes_the_possible_last_holder_of_history_only_if_the_operator_accepts_the_loss` keeps that holder down | Stricter: the node now really has the last copy. |
| `retires_the_secrets_of_a_backup_that_a_newer_logins_file_replaces_or_omits` expects an omitted login to be ignored as revoked | Was weaker: it no longer showed that the secret is retired. It now restores the login, and expects the old refusal. |
| The script `clean_restart_during_healing_waits` was deleted with its bug | Replaced by 48 simulated cases, at every step of healing, and a clean restart of real processes beside a dead node. It passed once more, as did the 15 other deleted scripts. |
| The console's browser test accepts a refusal during a pause | As strict: one attempt must still be in doubt, and a refused order must have no report. |
| Snapshots are evicted newest first | The memory limit is unchanged, and the test still names the one victim. |
| An order that races the end of its leader's link may take 5 syncs, or 8 at other seeds, instead of 3 | Wider, for an order in doubt, which needs a fence. Unsent orders keep the bound of 3. |
| A subscription after a stall may start in the new day instead of being rejected | As strict: it asserts that day's first number, and that nothing else arrives. |
| `cancels_after_the_last_request_id_and_starts_again_at_the_next_login` no longer expects a restart | It hid [a new bug](bugs/session_runs_out_of_request_ids.md). |

Four tests had never been seen to fail. Each fails with its fix reverted: `follows_a_failed_replace_to_a_native_order_with_a_high_id`,
`never_denies_an_order_because_the_gateway_lacks_its_listing`, `revokes_a_logon_that_waits_behind_a_native_connection` and
`copies_the_surviving_records_again_to_a_ledger_that_has_discarded_ones`.

## Third review

The review was independent of these tests. Each was seen to fail with the fault in the last column, which was planted for that purpose.

| Check | Now | Fault |
|---|---|---|
| The group simulation crashed no forced survivor beside slow jobs, after seed 7,000,080,644 | It does again. The checker was wrong: it expected entries that only an unfinished copy had, whose source was then damaged. It now forgets only what such a copy loses. 300,000 seeds from 7,000,000,000 pass, and only that one needs the rule. | The crash also loses stored entries |
| `names_the_breaks_of_several_channels_*` accepted any run of over 1 s | Simulated: logouts with 1 and 3 names, each within 40 ms | The stall of 1.1 s; a logout after one channel; no names |
| 300 bytes per order, plus 256 KiB | The whole book gets no allowance. It takes 292 bytes per order, so 256 cannot return. The manual promises about 300. | 3% more memory |
| 8 syncs for an order that races the end of a link | 5 in the same 60 seeds, and 3 for unsent orders in 20 seeds instead of one. Of 600 seeds, 5 and 9 exceed those, for [an unknown cause](eager-failover.md#orders-across-an-election). | An election that starts 6 ms later |
| `FixResend` could be checked zero times | Required. Each FIX client leaves once before it confirms a report. | No 97=Y |
| The browser test no longer read the notice of a pause | It reads that of each fault | A wrong text |
| 3 times the capacity of failed replaces, instead of 2 | That is the stated cost of a fix. Recent links are limited to 2 times, and older ones to 1. | One more retained link |
| Any report id with `-1-0` | The exact id. The earlier check named the wrong partition. | Another partition; no id |
| The zone test waits 1 simulated second for a replica to stop | Unchanged. It took up to 220 ms, and no time is promised. | The replica keeps running |
| `expire_first_replace` and `keeps_the_first_id_*` | Unchanged: they reach a link's removal | A removal despite dependents |

With their fixes disabled, the tests of `join_ignores_seed`, `repeated_add_firm_skips_lost_id_check` and `mass_status_rejection_hides_report_number` fail.
That of `forced_recovery_omits_partition` covered only a helper function, so a second one runs the command.

`detects_a_wrong_or_missing_native_fill` failed once in 12 runs, because a later login got the fill that it had removed again. It now removes every delivery.

## Fourth review

The review was independent of these tests.

| Change after a failure | Verdict |
|---|---|
| The FIX expiry test answers `TestRequest`s until one confirms a position after message 14 | As strict. Only the set-up changed, and it now establishes what the assertions assume. |
| The manual's pages repeat a command that ends with status 4 and names `order_deadline` | Weaker, and kept. A step that is always refused still fails, as does any other error, but one that is refused only at first now passes. Real processes on a loaded host cannot tell that from a stall. |
| The test of the 256-entry limit repeats a message of which a part was refused | As strict. The ids and outcomes of an unrefused attempt are compared exactly, and a permanent refusal times out. |
| The model tests of the credit replace those of the adaptive window | Each old property has a counterpart, except that cancels needed room for only 4,096 requests instead of 16,384. The exact capacities are restored. |
| A sharded election may take one more sync | The cost is real. But the odd seeds had also lost their run on one thread, and so its bound. They now have both. |
| Two scenarios are pinned to one thread | As strict: both ran on one thread before. Neither property is tested on shards. |
| The simulator's last fault reads the layout again | The check was wrong. After a change from five voters to three it could still see five, and failed two of the three. Cluster seeds 3,000,448 and 3,001,368 found that, and it explains seed 20,784 at `38962530`, which passes there with this change. The limit of 1 s is unchanged. |
| A simulated member may lack reports that were declared expired | The check was wrong: with `retained_days = 0`, a member that is away for a whole day gets that notice, as in cluster seed 3,002,916 at `5c410fc6`. The reports must now be in a removed day, like a subscriber's. |
| The simulated operator ends a day that a removed schedule has ended in only some partitions | The check was incomplete: [by design](bugs/cut_off_partition_ends_others_day.md), the others do not follow such an end (seed 3,102,550). All partitions must still end the same days. The manual had kept the opposite claim. |
| The group simulation's prediction of a survivor's archive no longer counts as a commit | The check was wrong. In group seed 8,100,007,853, the prediction ran the pending write of an override's entry, a crash then lost that write, and the repeated override seemed to change a committed entry. The real job still records it. |

## The console's requests to the scheduler

`work_of_the_scheduler_depends_on_time_and_not_on_the_number_of_browser_requests` allowed 12 requests for each started second, but the cache lasts 800 ms. It failed with 25 in 1.88 s, which are three fetches.
It now allows 9 for each started 800 ms, and 3 more. That is the same for a short run, 11.25 a second for a long one, and more only just after a multiple of 800 ms.

## The simulator's exits after a disk failure

Cluster seed 712340 reported an exit that an injected failure had caused: one shard got the error while the first was paused for the whole fault, and only the first recorded the fault.
An exit is now also excused if the disk has really returned an error to that process. Other changes moved the seed before it could be replayed with this one.

## Last review before 0.5.0

The review was independent of these changes. It read the tests and the code, and ran nothing.

| Change | Verdict |
|---|---|
| `collects_a_deficit_from_a_partition_that_has_missed_a_temporary_raise` raises the operator's limit instead of the member's | Was weaker. The old case can no longer occur, but its point was a peer that sends no `LimitCheck`, and the operator's reduction makes it send one. Repaired since: `collects_a_deficit_from_before_the_finalization_from_a_peer_that_sends_no_check` covers that cause. |
| The expected failure of `damaged_survivor_rebuilds_forever` became two tests of a refusal | **Weaker, and the bug is only narrowed.** The command refuses only if no other running replica has an entry. Beside one whose entries do not fill the gap it proceeds, and the rebuild still cannot end. No test showed that, so the expected failure was restored with two damaged survivors. |
| The script `retention_cannot_free_full_standby` became a simulated test | **Weaker.** It stops trading before the disks fill, and frees them itself before it expects the site to follow. A backlog that exceeds what the cut frees still stops that site, which is now [a bug of its own](bugs/early_cut_leaves_standby_backlog_unfreed.md) with a script. |
| The sequential model of aliases excuses an ambiguous refusal by the gateway's own chain, and by the replaces that the gateway logs | **Weaker in that respect:** a wrong id in either excuses itself, if the model expects no order. It is stricter in telling the final refusal from the retryable one, and each short history now ends with a new login. |
| The script `restart_ends_aliases` loses the replace instead of having it refused | As strict for the proven part, and the old case is its control and a simulated test. [The limits of 8 and 64 ids](bugs/restart_ends_aliases.md#second-reading) have no expected failure. |
| The script `upgrade_keeps_deleted_rows` also passes through 0.4.0 | As strict. Its old case is fixed, and has a test with real nodes that needs no earlier binary. |
| `check_layout` waits until a leader has committed its five voters (cluster seed 208) | The check was wrong: it stopped two of three voters. It now demands more before it calls a cluster healthy, within the same timeout. |
| The simulated operator votes for former voters | Justified by [the fix](bugs/healing_skips_reported_command.md). It never votes for a present one, and a directed test requires the wait without it. The deleted test of the unattended skip asserted the bug. |
| The group simulation's operator awaits a pending snapshot, and uses the command's choice of a survivor | A stricter check, because a majority must keep a snapshot too, but at first a weaker workload: no seed discarded one any more. Three quarters of the seeds now keep the old operator and check, and so fewer reach each case. Seed 21,000,032,324 passes without the wait, so only the directed test shows that bug. The command's own wait has only a unit test. |
| `discards_the_snapshot_of_an_interrupted_catch_up_at_an_override` hides the snapshot from the operator | As strict. The assertions are unchanged, and an unreadable snapshot still leads there. Other tests require that a readable one is kept. |
| The restart model lets two nonvoters hold ids | As strict. It follows the new rule, keeps its properties and logs, and adds two logs. It has no terms. |
| The expected failure of `fix_rejection_shows_key` became a simulated test | Stricter: the same displacement of the name, with a real log, for an order and a mass quote. Fixed from cluster version 5. |
| The expected failures of `fix_refusal_needs_close_clocks`, `risk_state_omits_exposure`, `returning_partition_uses_withdrawn_credit` and both `console_misses_order_*` | As strict or stricter. Each case remains with its expected result. All but the one with self-trade prevention are fixed only from version 5. |
| The expected failures of `standby_of_cut_off_leader_stays_current` and `crash_beside_zone_failure_during_growth_waits` | Stricter: 0.44 election timeouts instead of 0.8, with and without load; every step and zone instead of one. |
| The scripts `silent_replica_blocks_replay`, `crash_during_snapshot_replacement_stops_partition` and `replace_waits_while_group_is_resizing` were deleted | Each has a simulated or unit test of its cause, and was reported to pass. None has a test on real processes now, and the second starts from the state after the crash. |
| The expected failures of `imbalance_counts_canceled_offer` and `lost_fix_request_gets_no_refusal` show narrower cases | As strict. The fixed parts have passing tests. |
| The checker takes the orders that an indication omits from the journal | Justified by the new rule. It verifies that each may exceed a limit, but under a credit limit only by its price. A test of 3,000 books compares the indication with the uncross. |
| Cancels expect `AmbiguousOrderId` or 380=1 instead of a retryable refusal | As strict, and the FIX test now checks the text and that the order rests. |
| The property test generates no break that keeps an anchor and removes the reference price (seed 49,996) | A narrower workload, and justified: `find_anchor_times` removes the anchor with the last price from which it can have come. |
| The reference book caps its reference price at the maximum | As strict. It equals the book's rule, and differs from before only above the maximum. |
| The browser test turns off `cancel_on_disconnect` | As strict. No browser script examines that feature, and the assertions are unchanged. |
| The test of a hung read repeats its query | As strict. A query must still time out, and `/ready` must then report the stall. |
| The console's 9 requests for each started 800 ms | Wider just after each multiple of 800 ms, at most 21 instead of 12, and justified by the cache. The 500 requests would still exceed it without the cache. |
| The simulator excuses an exit after a disk error that another shard has got | Justified. It needs an injected error that was really returned, and each new fault resets that. |
| The planted bug `KeepUnreachedSnapshot` need not fail the first 500 group seeds | Looser: the first is now 530, and the search of 20,000 must find one. A [new simulated operator](bugs/crash_in_forced_recovery_discards_snapshot.md) had ended that in all seeds, so three quarters keep the old one. Read again: weaker, because the first seeds no longer catch it. Two directed tests still do. |
| The new FIX test of a lost order after expired reports skips other messages | Looser: it no longer requires the `ResendRequest`, or forbids a second one. The `News` and the 380=4 that it is about are still required, in that order. |
| The search for a listing of another history returns a cancel instead of nothing | As strict: the test applies it, and the order must stay. The old answer was a bug. |
| `cancels_before_the_second_leader_after_an_outage_accepts_an_order` kills the leader 300 ms after the outage, on four threads | The same assertion, with a pause as a further case. The kill 50 ms after the election, with the plan's own threads, is no longer run. |

//! What a partition must know of the rest of the venue before it acts after an outage.

use super::*;
use crate::fault::list_two_way_links;
use crate::tests::administration::run_cluster;
use lotus_access::ReferenceChange;
use lotus_transport::{CONTROL_GROUP, GroupId};

pub(crate) fn list_voters(simulation: &Simulation, group: GroupId) -> Vec<usize> {
    simulation.layout.placement.get_voters(group).iter().map(|voter| voter.get_index()).collect()
}

pub(crate) fn list_other_nodes(simulation: &Simulation, nodes: &[usize]) -> Vec<usize> {
    (0..simulation.plan.nodes.len()).filter(|node| !nodes.contains(node)).collect()
}

pub(super) fn get_day_and_phase(
    simulation: &Simulation,
    partition: PartitionId,
) -> (u32, TradingPhase) {
    let status = simulation.get_market_status(partition).expect("the partition has a leader");
    (status.day_number, status.phase)
}

pub(super) fn repeat_request(simulation: &mut Simulation, request: MarketRequest) -> Verdict {
    (0..10).try_for_each(|_| {
        simulation.submit_market_request(request);
        simulation.run_for(50 * MILLISECOND)
    })
}

/// Returns the partition whose replicas include the fewest voters of the control group.
pub(crate) fn find_remote_partition(simulation: &Simulation) -> PartitionId {
    let control_voters = list_voters(simulation, CONTROL_GROUP);
    let count_shared_nodes = |partition: &PartitionId| {
        let voters = list_voters(simulation, GroupId(partition.0));
        voters.iter().filter(|voter| control_voters.contains(voter)).count()
    };
    simulation.plan.iterate_partitions().min_by_key(count_shared_nodes).unwrap()
}

#[test]
fn uncrosses_no_order_of_a_firm_that_was_revoked_during_an_outage() {
    let schedule_close = |plan: &mut Plan| {
        let transitions = [(3, ClosingAuction), (7, Closed)]
            .map(|(second, phase)| (second * SECOND, Transition::EnterPhase(phase)));
        plan.market.calendar = Some(create_calendar(transitions));
        plan.market.rules = TradingRules {
            self_trade_prevention: SelfTradePrevention::Off,
            ..TradingRules::default()
        };
        plan.venue.order_deadline = Duration::from_millis(100);
    };
    for is_restarted in [false, true] {
        run_cluster((6, 1), schedule_close, |simulation| {
            simulation.set_trading(false);
            run_until(simulation, 3 * SECOND + 200 * MILLISECOND)?;
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            send_action(simulation, create_order(2, Side::Sell, 10))?;
            assert!(matches!(
                list_reports(simulation)[..],
                [ReportKind::Accepted { .. }, ReportKind::Accepted { .. }]
            ));
            let nodes = list_voters(simulation, GroupId(0))[1..].to_vec();
            let others = list_other_nodes(simulation, &nodes);
            let cut = Fault::Cut { links: list_two_way_links(&nodes, &others) };
            let outage = match is_restarted {
                true => create_kill(&nodes),
                false => Fault::Cut { links: list_two_way_links(&nodes[..1], &nodes[1..]) },
            };
            let member = simulation.plan.member_count;
            simulation.access_member(member, crate::client::Member::disconnect);
            simulation.start_fault(&cut);
            simulation.start_fault(&outage);
            simulation.run_for(SECOND)?;
            let firm = simulation.plan.get_firm(member);
            for is_revoked in [true, false] {
                let change = ReferenceChange::SetFirmRevoked(firm, is_revoked);
                assert!(simulation.change_reference(others[0], change));
                simulation.run_for(SECOND)?;
            }
            run_until(simulation, 8 * SECOND)?;

            simulation.end_fault(&outage);
            simulation.run_for(7 * SECOND)?;
            simulation.end_fault(&cut);
            simulation.run_for(3 * SECOND)?;

            let records = simulation.read_journals().unwrap().remove(0);
            let is_execution = |record: &&JournalRecord| {
                matches!(record, JournalRecord::Report(session, Report { kind: ReportKind::Executed { .. }, .. })
                    if session.0 as usize == member)
            };
            assert_eq!(records.iter().find(is_execution), None, "is_restarted: {is_restarted}");
            assert_eq!(get_day_and_phase(simulation, PARTITION), (1, Closed));
            simulation.access_member(member, |member, context| member.reconnect(false, context));
            Ok(())
        });
    }
}

#[test]
fn fails_over_without_a_majority_of_the_nodes_or_of_the_control_group() {
    run_cluster(
        (6, 1),
        |_| {},
        |simulation| {
            let leader = simulation.find_leader(PARTITION).unwrap();
            let mut standbys = list_voters(simulation, GroupId(0));
            standbys.retain(|&node| node != leader);
            let mut others = list_other_nodes(simulation, &standbys);
            others.retain(|&node| node != leader);
            let faults = [create_kill(&others), create_kill(&[leader])];
            simulation.start_fault(&faults[0]);
            simulation.run_for(3 * SECOND)?;

            simulation.start_fault(&faults[1]);
            repeat_request(simulation, MarketRequest::SetPhase { phase: ClosingAuction })?;

            assert_eq!(get_day_and_phase(simulation, PARTITION), (1, ClosingAuction));
            faults.iter().for_each(|fault| simulation.end_fault(fault));
            repeat_request(simulation, MarketRequest::SetPhase { phase: Continuous })
        },
    );
}

/// Kills all nodes but one partition's replicas, runs `script` for those, and requires that they
/// then trade.
fn assert_trades_without_majority(script: impl Fn(&mut Simulation, &[usize]) -> Verdict) {
    run_cluster(
        (6, 2),
        |_| {},
        |simulation| {
            let partition = find_remote_partition(simulation);
            let replicas = list_voters(simulation, GroupId(partition.0));
            let kill = create_kill(&list_other_nodes(simulation, &replicas));
            simulation.start_fault(&kill);
            simulation.run_for(3 * SECOND)?;

            script(simulation, &replicas)?;
            simulation.run_for(2 * SECOND)?;

            assert!(simulation.find_leader(partition).is_some(), "no leader is elected");
            assert!(is_trading(simulation, partition), "the elected leader does not trade");
            simulation.end_fault(&kill);
            Ok(())
        },
    );
}

#[test]
fn resumes_after_a_pause_if_it_has_traded_without_a_majority() {
    for range in [0..2, 1..3, 0..3] {
        assert_trades_without_majority(|simulation, replicas| {
            let nodes = replicas[range.clone()].to_vec();
            run_fault(simulation, &Fault::Pause { nodes }, 3 * SECOND)
        });
    }
}

#[test]
fn trades_on_replicas_that_restart_in_turn_without_a_majority() {
    assert_trades_without_majority(|simulation, replicas| {
        replicas.iter().try_for_each(|&node| {
            run_fault(simulation, &create_kill(&[node]), 3 * SECOND)?;
            simulation.run_for(3 * SECOND)
        })
    });
}

/// Lets a partition trade behind a cut, and runs `start_outage` with its replicas and that cut. It
/// must end the cut, and return the faults that stop the replicas. A firm is then revoked, and the
/// replicas return behind the cut.
fn assert_waits_for_revocation(
    start_outage: impl Fn(&mut Simulation, &[usize], &Fault) -> Result<Vec<Fault>, Vec<String>>,
) {
    run_cluster(
        (6, 2),
        |_| {},
        |simulation| {
            simulation.set_trading(false);
            let partition = find_remote_partition(simulation);
            let replicas = list_voters(simulation, GroupId(partition.0));
            let others = list_other_nodes(simulation, &replicas);
            let cut = Fault::Cut { links: list_two_way_links(&replicas, &others) };
            let member = simulation.plan.member_count;
            simulation.access_member(member, crate::client::Member::disconnect);
            simulation.start_fault(&cut);
            simulation.run_for(2 * SECOND)?;
            let faults = start_outage(simulation, &replicas, &cut)?;
            simulation.run_for(SECOND)?;
            let firm = simulation.plan.get_firm(member);
            for is_revoked in [true, false] {
                let change = ReferenceChange::SetFirmRevoked(firm, is_revoked);
                assert!(simulation.change_reference(others[0], change));
                simulation.run_for(SECOND)?;
            }

            simulation.start_fault(&cut);
            faults.iter().for_each(|fault| simulation.end_fault(fault));
            simulation.run_for(5 * SECOND)?;

            assert!(simulation.find_leader(partition).is_some(), "no leader is elected");
            assert!(!is_trading(simulation, partition), "it trades without the revocation");
            simulation.end_fault(&cut);
            simulation.run_for(3 * SECOND)?;
            assert!(is_trading(simulation, partition));
            simulation.access_member(member, |member, context| member.reconnect(false, context));
            Ok(())
        },
    );
}

#[test]
fn waits_for_a_revocation_although_a_replica_was_paused_during_an_earlier_cut() {
    assert_waits_for_revocation(|simulation, replicas, cut| {
        let (pause, kill) =
            (Fault::Pause { nodes: replicas[2..].to_vec() }, create_kill(&replicas[..2]));
        simulation.start_fault(&pause);
        simulation.end_fault(cut);
        simulation.run_for(2 * SECOND)?;
        simulation.start_fault(&kill);
        Ok(vec![pause, kill])
    });
}

#[test]
fn waits_for_a_revocation_although_its_replicas_stopped_during_an_earlier_cut() {
    assert_waits_for_revocation(|simulation, replicas, cut| {
        let kill = create_kill(replicas);
        simulation.start_fault(&kill);
        simulation.end_fault(cut);
        Ok(vec![kill])
    });
}

/// The restarted replicas cannot tell dead nodes from nodes that have revoked a firm behind a cut.
#[test]
#[should_panic(expected = "the elected leader does not trade")]
fn known_issue_returning_partition_waits_for_majority() {
    assert_trades_without_majority(|simulation, replicas| {
        run_fault(simulation, &create_kill(replicas), SECOND)?;
        simulation.run_for(8 * SECOND)
    });
}

#[test]
fn ends_a_missed_day_although_the_operators_request_is_not_repeated() {
    run_cluster(
        (6, 2),
        |_| {},
        |simulation| {
            let partition = find_remote_partition(simulation);
            let kill = create_kill(&list_voters(simulation, GroupId(partition.0)));
            simulation.start_fault(&kill);
            simulation.run_for(SECOND)?;
            simulation.submit_market_request(MarketRequest::EndDay { day_number: 1 });
            simulation.run_for(SECOND)?;

            simulation.end_fault(&kill);
            simulation.run_for(3 * SECOND)?;

            assert_eq!(get_day_and_phase(simulation, partition), (2, Closed));
            repeat_request(simulation, MarketRequest::SetPhase { phase: Continuous })
        },
    );
}

#[test]
fn ends_a_day_that_an_operator_has_ended_during_an_outage() {
    for (phase, restarts_all) in [(PreOpen, false), (Continuous, false), (Closed, true)] {
        run_cluster(
            (6, 2),
            |_| {},
            |simulation| {
                repeat_request(simulation, MarketRequest::SetPhase { phase })?;
                let partition = find_remote_partition(simulation);
                let nodes = list_voters(simulation, GroupId(partition.0));
                let others = list_other_nodes(simulation, &nodes);
                simulation.start_fault(&create_kill(&nodes));
                simulation.run_for(SECOND)?;
                repeat_request(simulation, MarketRequest::EndDay { day_number: 1 })?;
                simulation.run_for(SECOND)?;
                if restarts_all {
                    // One node with the stored days completes the majority, but leads no partition.
                    simulation.start_fault(&create_kill(&others[..1]));
                    simulation.start_fault(&create_kill(&others[1..]));
                    simulation.end_fault(&create_kill(&others[..1]));
                }

                simulation.end_fault(&create_kill(&nodes));
                simulation.run_for(3 * SECOND)?;

                assert_eq!(get_day_and_phase(simulation, partition), (2, Closed), "{phase}");
                if restarts_all {
                    simulation.end_fault(&create_kill(&others[1..]));
                }
                simulation.run_for(2 * SECOND)?;
                repeat_request(simulation, MarketRequest::SetPhase { phase: Continuous })
            },
        );
    }
}

#[test]
fn ends_a_missed_day_that_another_partition_has_opened_before_a_restart_of_all_nodes() {
    let schedule_days = |plan: &mut Plan| {
        let open = Transition::EnterPhase(Continuous);
        let transitions = [(3, Transition::EndDay), (5, open), (7, Transition::EndDay), (14, open)];
        plan.market.calendar =
            Some(create_calendar(transitions.map(|(second, next)| (second * SECOND, next))));
    };
    // One of these outages also takes the quorum of the control group.
    for partition in [0, 1].map(PartitionId) {
        run_cluster((6, 2), schedule_days, |simulation| {
            let nodes = list_voters(simulation, GroupId(partition.0));
            let others = list_other_nodes(simulation, &nodes);
            run_until(simulation, 4 * SECOND)?;
            simulation.start_fault(&create_kill(&nodes));
            run_until(simulation, 6 * SECOND)?;
            let stops = [create_kill(&others[..1]), create_kill(&others[1..])];
            stops.iter().for_each(|stop| simulation.start_fault(stop));
            run_until(simulation, 8 * SECOND)?;

            simulation.end_fault(&stops[0]);
            simulation.end_fault(&create_kill(&nodes));
            run_until(simulation, 12 * SECOND)?;

            let status = simulation.get_market_status(partition).unwrap();
            assert_eq!((status.ended_day_number, status.day_number), (2, 3));
            simulation.end_fault(&stops[1]);
            run_until(simulation, 15 * SECOND)
        });
    }
}

#[test]
fn ends_a_day_that_every_partition_has_missed_without_opening_it() {
    let schedule_days = |plan: &mut Plan| {
        let transitions = [Transition::EndDay, Transition::EnterPhase(Continuous)].repeat(3);
        let times = [3, 5, 6, 7, 12, 13].map(|second| second * SECOND);
        plan.market.calendar = Some(create_calendar(times.into_iter().zip(transitions)));
    };
    // The partition returns on day 3, or after the others have ended that too.
    for return_time in [9 * SECOND, 13 * SECOND] {
        run_cluster((6, 2), schedule_days, |simulation| {
            let partition = find_remote_partition(simulation);
            let nodes = list_voters(simulation, GroupId(partition.0));
            let stops = [create_kill(&list_other_nodes(simulation, &nodes)), create_kill(&nodes)];
            run_until(simulation, 4 * SECOND)?;
            stops.iter().for_each(|stop| simulation.start_fault(stop));
            run_until(simulation, 7 * SECOND)?;
            simulation.end_fault(&stops[0]);
            run_until(simulation, return_time)?;

            simulation.end_fault(&stops[1]);
            run_until(simulation, 16 * SECOND)?;

            let days = simulation.list_closed_days(partition).unwrap();
            let actual = Vec::from_iter(days.iter().map(|day| (day.number, day.has_opened)));
            assert_eq!(actual, [(1, true), (2, false), (3, return_time < 12 * SECOND)]);
            Ok(())
        });
    }
}

#[test]
fn ends_the_day_on_time_when_replicas_with_wrong_clocks_restart_in_turn() {
    let schedule_days = |plan: &mut Plan| {
        let transitions = [(11, Transition::EndDay), (13, Transition::EnterPhase(Continuous))];
        plan.market.calendar =
            Some(create_calendar(transitions.map(|(second, next)| (second * SECOND, next))));
    };
    for offset in [86_400, -86_400].map(|seconds| seconds * SECOND as i64) {
        run_cluster((6, 1), schedule_days, |simulation| {
            simulation.set_trading(false);
            let replicas = list_voters(simulation, GroupId(0));
            let kill = create_kill(&list_other_nodes(simulation, &replicas));
            for &node in &replicas[..2] {
                simulation.start_fault(&Fault::StepClock { node, offset });
            }
            simulation.start_fault(&kill);

            for &node in &replicas {
                run_fault(simulation, &create_kill(&[node]), 100 * MILLISECOND)?;
                simulation.run_for(SECOND)?;
            }

            for (time_ms, expected) in [(9_800, 1), (12_200, 2)] {
                run_until(simulation, time_ms * MILLISECOND)?;
                let (day_number, _) = get_day_and_phase(simulation, PARTITION);
                assert_eq!(day_number, expected, "offset: {offset}");
            }
            simulation.end_fault(&kill);
            run_until(simulation, 15 * SECOND)
        });
    }
}

/// Stops all nodes, and restarts the partition's replicas with `offsets_seconds` in their clocks.
/// The day ends at 20 s. `script` gets the fault of the other nodes.
fn restart_with_wrong_clocks(
    node_count: u16,
    offsets_seconds: [i64; 3],
    script: impl Fn(&mut Simulation, &Fault) -> Verdict,
) {
    let schedule_days = |plan: &mut Plan| {
        let transitions = [(20, Transition::EndDay), (25, Transition::EnterPhase(Continuous))];
        plan.market.calendar =
            Some(create_calendar(transitions.map(|(second, next)| (second * SECOND, next))));
    };
    run_cluster((node_count, 1), schedule_days, |simulation| {
        simulation.set_trading(false);
        let nodes = list_voters(simulation, GroupId(0));
        let kill = create_kill(&list_other_nodes(simulation, &nodes));
        simulation.start_fault(&kill);
        simulation.start_fault(&create_kill(&nodes));
        simulation.end_fault(&create_kill(&nodes));
        for (&node, offset) in nodes.iter().zip(offsets_seconds) {
            simulation.start_fault(&Fault::StepClock { node, offset: offset * SECOND as i64 });
        }
        script(simulation, &kill)?;
        run_until(simulation, 27 * SECOND)
    });
}

fn assert_day_number(simulation: &mut Simulation, time_seconds: u64, expected: u32) -> Verdict {
    run_until(simulation, time_seconds * SECOND)?;
    let leader = simulation.find_leader(PARTITION).unwrap();
    let day_number = simulation.nodes[leader].access_partition(simulation.now, PARTITION, |node| {
        node.find_partition(PARTITION)?.access_ledger(|ledger| ledger.trading_day.get_day_number())
    });
    assert_eq!(day_number.flatten(), Some(expected), "the day number at {time_seconds} s");
    Ok(())
}

#[test]
fn neither_ends_the_day_nor_trades_until_most_clocks_agree_after_a_restart() {
    let cases = [[1, 1, 0], [-1, -1, 0], [0, 0, 1], [0, 0, -1], [0, 0, 0]].map(|signs| (7, signs));
    for (node_count, signs) in cases.into_iter().chain([(6, [1, 1, 0]), (6, [0, 0, 1])]) {
        restart_with_wrong_clocks(
            node_count,
            signs.map(|sign| sign * 86_400),
            |simulation, kill| {
                assert_day_number(simulation, 8, 1)?;
                assert!(
                    !is_trading(simulation, PARTITION),
                    "it trades although the day may have ended"
                );

                simulation.end_fault(kill);

                assert_day_number(simulation, 12, 1)?;
                assert!(is_trading(simulation, PARTITION));
                assert_day_number(simulation, 18, 1)?;
                assert_day_number(simulation, 22, 2)
            },
        );
    }
}

#[test]
fn follows_the_schedule_by_the_equal_clocks_of_half_of_the_nodes() {
    restart_with_wrong_clocks(6, [0, 0, 0], |simulation, kill| {
        assert_day_number(simulation, 8, 1)?;
        assert!(is_trading(simulation, PARTITION), "it does not trade");
        assert_day_number(simulation, 19, 1)?;
        assert_day_number(simulation, 21, 2)?;
        simulation.end_fault(kill);
        Ok(())
    });
}

#[test]
fn stops_trading_at_the_end_that_one_clock_of_half_of_the_nodes_shows() {
    for offsets_seconds in [[-86_400, -86_400, 0], [0, 0, -86_400]] {
        restart_with_wrong_clocks(6, offsets_seconds, |simulation, kill| {
            assert_day_number(simulation, 22, 1)?;
            assert!(!is_trading(simulation, PARTITION), "it trades after the end");
            simulation.end_fault(kill);
            assert_day_number(simulation, 24, 2)
        });
    }
}

#[test]
fn reports_a_halt_and_its_cause_while_the_clocks_do_not_show_the_phase() {
    restart_with_wrong_clocks(7, [0, 0, 0], |simulation, kill| {
        run_until(simulation, 22 * SECOND)?;

        let status = simulation.get_market_status(PARTITION).unwrap();

        let expected = (Halted, Some(lotus_days::WaitCause::ClocksDisagree));
        assert_eq!((status.phase, status.wait_cause), expected);
        simulation.end_fault(kill);
        Ok(())
    });
}

#[test]
fn accepts_cancels_but_no_orders_while_the_clocks_do_not_show_the_phase() {
    let schedule_days = |plan: &mut Plan| {
        let transitions = [(12, Transition::EndDay), (13, Transition::EnterPhase(Continuous))];
        plan.market.calendar =
            Some(create_calendar(transitions.map(|(second, next)| (second * SECOND, next))));
        plan.venue.order_deadline = Duration::from_millis(100);
    };
    run_cluster((6, 1), schedule_days, |simulation| {
        simulation.set_trading(false);
        (1..=2).try_for_each(|id| send_action(simulation, create_order(id, Side::Buy, 10)))?;
        let nodes = list_voters(simulation, GroupId(0));
        let kill = create_kill(&list_other_nodes(simulation, &nodes));
        simulation.start_fault(&kill);
        run_fault(simulation, &create_kill(&nodes), 100 * MILLISECOND)?;
        simulation.start_fault(&Fault::StepClock { node: nodes[2], offset: 60 * SECOND as i64 });
        run_until(simulation, 8 * SECOND)?;
        assert!(simulation.find_leader(PARTITION).is_some());
        assert!(!is_trading(simulation, PARTITION));

        send_action(simulation, create_order(3, Side::Sell, 10))?;
        send_action(simulation, Action::Cancel { order_id: OrderId(1), side: Side::Buy })?;
        let mass_cancel = ProtectionAction::MassCancel { scope: CancelScope::Session, side: None };
        send_action(simulation, Action::Protection(mass_cancel))?;

        let actual = list_reports(simulation).split_off(2);
        assert!(
            matches!(
                actual[..],
                [
                    ReportKind::Canceled { order_id: OrderId(1), .. },
                    ReportKind::Canceled { order_id: OrderId(2), .. },
                    _
                ]
            ),
            "{actual:?}"
        );
        simulation.end_fault(&kill);
        run_until(simulation, 16 * SECOND)
    });
}

#[test]
fn trades_in_an_operators_phase_without_a_majority_of_clocks() {
    restart_with_wrong_clocks(7, [-86_400, -86_400, 0], |simulation, kill| {
        run_until(simulation, 8 * SECOND)?;

        repeat_request(simulation, MarketRequest::SetPhase { phase: Continuous })?;

        assert!(is_trading(simulation, PARTITION));
        simulation.end_fault(kill);
        assert_day_number(simulation, 22, 2)
    });
}

/// Returns whether the closing auction uncrosses if three of six nodes restart a day later, and the
/// clock of one has stood still meanwhile. By that clock the restart is at 4 s, and the day ends at an
/// operator's `request_time`, or else at 12 s by the schedule.
fn check_uncross_with_slow_clock(request_time: Option<u64>) -> bool {
    let schedule_close = |plan: &mut Plan| {
        let transitions = [(3, Transition::EnterPhase(ClosingAuction)), (12, Transition::EndDay)];
        let transitions = transitions.into_iter().take(if request_time.is_some() { 1 } else { 2 });
        plan.market.calendar =
            Some(create_calendar(transitions.map(|(second, next)| (second * SECOND, next))));
        plan.market.rules = TradingRules {
            self_trade_prevention: SelfTradePrevention::Off,
            ..TradingRules::default()
        };
        plan.venue.order_deadline = Duration::from_millis(100);
    };
    let has_uncrossed = std::cell::Cell::new(false);
    run_cluster((6, 1), schedule_close, |simulation| {
        simulation.set_trading(false);
        run_until(simulation, 3 * SECOND + 200 * MILLISECOND)?;
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        send_action(simulation, create_order(2, Side::Sell, 10))?;
        let (nodes, request) =
            (list_voters(simulation, GroupId(0)), MarketRequest::EndDay { day_number: 1 });
        run_until(simulation, 4 * SECOND)?;
        // The leader receives no acknowledgement, so the request commits only after the restart.
        let leader = simulation.find_leader(PARTITION).unwrap();
        let links = list_other_nodes(simulation, &[leader]).into_iter().map(|node| (node, leader));
        let cut = Fault::Cut { links: links.collect() };
        simulation.start_fault(&cut);
        if request_time == Some(4 * SECOND) {
            simulation.submit_market_request(request);
        }
        simulation.run_for(10 * MILLISECOND)?;
        let kill = create_kill(&list_other_nodes(simulation, &nodes));
        simulation.start_fault(&kill);
        simulation.start_fault(&create_kill(&nodes));
        simulation.end_fault(&cut);
        simulation.end_fault(&create_kill(&nodes));
        let offset = 86_400 * SECOND as i64;
        for &node in &nodes[..2] {
            simulation.start_fault(&Fault::StepClock { node, offset });
        }
        if let Some(time) = request_time.filter(|&time| time > simulation.now) {
            run_until(simulation, time)?;
            repeat_request(simulation, request)?;
        }

        run_until(simulation, 20 * SECOND)?;
        for node in list_other_nodes(simulation, &nodes) {
            simulation.start_fault(&Fault::StepClock { node, offset });
        }
        simulation.end_fault(&kill);

        assert_day_number(simulation, 24, 2)?;
        let member = simulation.plan.member_count;
        has_uncrossed.set(simulation.read_journals().unwrap()[0].iter().any(|record| {
            matches!(record, JournalRecord::Report(session, Report { kind: ReportKind::Executed { .. }, .. })
                if session.0 as usize == member)
        }));
        Ok(())
    });
    has_uncrossed.get()
}

#[test]
fn abandons_the_auction_of_a_scheduled_end_that_only_a_slow_clock_finds_on_time() {
    assert!(!check_uncross_with_slow_clock(None));
}

#[test]
fn abandons_the_auction_of_an_interrupted_end_that_only_a_slow_clock_finds_on_time() {
    assert!(!check_uncross_with_slow_clock(Some(4 * SECOND)));
}

#[test]
fn uncrosses_at_an_end_that_an_operator_requests_while_the_clocks_disagree() {
    assert!(check_uncross_with_slow_clock(Some(9 * SECOND)));
}

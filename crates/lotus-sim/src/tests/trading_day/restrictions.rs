//! Halts of the venue and kill switches that a partition misses, or gets in another order.

use super::outages::{list_other_nodes, list_voters};
use super::*;
use crate::client::Member;
use crate::fault::list_two_way_links;
use crate::tests::administration::run_cluster;
use crate::tests::scenarios::{create_cut_around_quorum, send_action_and_wait};
use lotus_node::{MarketPass, OperatorCommand};
use lotus_transport::{CONTROL_GROUP, GroupId};

const RESUME_ALL: MarketRequest = MarketRequest::ResumeAll { auction_ms: Some(0) };

/// Sends `request` to every running node once, and waits for its effect.
fn send_request(
    simulation: &mut Simulation,
    (request, command_id, observed_ids): (MarketRequest, u64, &[u64]),
) -> Verdict {
    for host in 0..simulation.nodes.len() {
        let mut pass = MarketPass::new(Some(command_id));
        pass.observed_ids = Some(observed_ids.iter().copied().collect());
        simulation.nodes[host].access_shards(simulation.now, |node| {
            node.continue_market_pass(&mut pass, Some(request))
        });
        simulation.network.wake_host(host, simulation.now);
    }
    simulation.run_for(200 * MILLISECOND)
}

fn find_rejection(simulation: &mut Simulation, order_id: u64) -> Option<RejectReason> {
    send_action(simulation, create_order(order_id, Side::Buy, 10)).unwrap();
    simulation.run_for(5 * ROUND_TRIP).unwrap();
    match list_reports(simulation).pop() {
        Some(ReportKind::Rejected { reason, order_id: id, .. }) if id.0 == order_id => Some(reason),
        Some(ReportKind::Accepted { order_id: id, .. }) if id.0 == order_id => None,
        report => panic!("order {order_id} has no outcome after {report:?}"),
    }
}

/// Runs `script` while two replicas of the partition are down.
fn run_during_outage(
    simulation: &mut Simulation,
    script: impl FnOnce(&mut Simulation) -> Verdict,
) -> Verdict {
    let voters = simulation.layout.placement.get_voters(GroupId(0));
    let outage = create_kill(&Vec::from_iter(voters[1..].iter().map(|voter| voter.get_index())));
    simulation.start_fault(&outage);
    simulation.run_for(SECOND)?;
    script(simulation)?;
    simulation.run_for(3 * SECOND)?;
    simulation.end_fault(&outage);
    simulation.run_for(6 * SECOND)
}

fn remove_controls(plan: &mut Plan) {
    plan.market = Default::default();
    plan.venue.order_deadline = Duration::from_millis(100);
    plan.protection.risk_limits = RiskLimits::default();
}

/// With 3 nodes, the control group has no quorum during the outage either.
#[test]
fn applies_a_kill_switch_and_a_halt_that_a_partition_has_missed_and_their_releases() {
    for node_count in [3, 6] {
        run_cluster((node_count, 1), remove_controls, |simulation| {
            simulation.set_trading(false);
            let firm = simulation.plan.get_firm(simulation.plan.member_count);
            for (command_id, expected) in [(1, Some(RejectReason::KillSwitch)), (2, None)] {
                let action = OperatorAction::KillSwitch { firm, is_engaged: expected.is_some() };
                run_during_outage(simulation, |simulation| {
                    let counts =
                        simulation.poll_operator_command(OperatorCommand { command_id, action });
                    assert!(counts.is_empty(), "{counts:?}");
                    Ok(())
                })?;

                assert_eq!(find_rejection(simulation, command_id), expected);
            }
            for (command, expected) in [
                ((MarketRequest::HaltAll, 3, &[][..]), Some(RejectReason::Halted)),
                ((RESUME_ALL, 4, &[3]), None),
            ] {
                run_during_outage(simulation, |simulation| send_request(simulation, command))?;

                assert_eq!(find_rejection(simulation, command.1), expected);
            }
            Ok(())
        });
    }
}

#[test]
fn applies_a_kill_switch_before_a_leader_that_has_kept_its_quorum_in_isolation_trades() {
    run_cluster((9, 9), remove_controls, |simulation| {
        simulation.set_trading(false);
        let firm = simulation.plan.get_firm(simulation.plan.member_count);
        let partition = simulation.plan.instruments[0].symbol.get_partition(9);
        let others = list_other_nodes(simulation, &list_voters(simulation, GroupId(partition.0)));
        let cut = create_cut_around_quorum(simulation, partition);
        simulation.start_fault(&cut);
        simulation.run_for(SECOND)?;
        let action = OperatorAction::KillSwitch { firm, is_engaged: true };
        for node in others {
            simulation.nodes[node].access_shards(simulation.now, |node| {
                let command = OperatorCommand { command_id: 1, action };
                _ = node.poll_operator_command(command, &[].into(), |_| true);
            });
            simulation.network.wake_host(node, simulation.now);
        }
        simulation.run_for(4 * SECOND)?;

        simulation.end_fault(&cut);

        for order_id in 1..1000 {
            send_action_and_wait(simulation, create_order(order_id, Side::Buy, 10), MILLISECOND)?;
        }
        simulation.run_for(2 * SECOND)?;
        let is_accepted = |report: &ReportKind| matches!(report, ReportKind::Accepted { .. });
        assert_eq!(list_reports(simulation).into_iter().find(is_accepted), None);
        assert_eq!(find_rejection(simulation, 1000), Some(RejectReason::KillSwitch));
        let action = OperatorAction::KillSwitch { firm, is_engaged: false };
        simulation.poll_operator_command(OperatorCommand { command_id: 2, action });
        simulation.run_for(SECOND)
    });
}

/// How the only node that has received a command rejoins the others.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rejoin {
    Connected,
    Restarted,
    /// Its links return only after the partition has elected a leader.
    Late,
}

#[test]
fn uncrosses_nothing_after_an_outage_in_which_a_restriction_reached_one_node() {
    let schedule_close = |plan: &mut Plan| {
        remove_controls(plan);
        let transitions = [(3, ClosingAuction), (7, Closed)]
            .map(|(second, phase)| (second * SECOND, Transition::EnterPhase(phase)));
        plan.market.calendar = Some(create_calendar(transitions));
        plan.market.rules.self_trade_prevention = SelfTradePrevention::Off;
    };
    let cases = [Rejoin::Connected, Rejoin::Restarted, Rejoin::Late]
        .into_iter()
        .flat_map(|rejoin| [(rejoin, false), (rejoin, true)]);
    for (rejoin, is_halt) in cases {
        run_cluster((9, 1), schedule_close, |simulation| {
            simulation.set_trading(false);
            run_until(simulation, 3 * SECOND + 200 * MILLISECOND)?;
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            send_action(simulation, create_order(2, Side::Sell, 10))?;
            assert_eq!(list_reports(simulation).len(), 2);
            let member = simulation.plan.member_count;
            let firm = simulation.plan.get_firm(member);
            simulation.access_member(member, Member::disconnect);
            let voters = list_voters(simulation, GroupId(0));
            let mut control_voters = list_voters(simulation, CONTROL_GROUP);
            control_voters.retain(|node| !voters.contains(node));
            let control_outage = create_kill(&control_voters[..2]);
            let [cut, outage] = [&voters[..1], &voters[1..2]].map(|nodes| Fault::Cut {
                links: list_two_way_links(nodes, &list_other_nodes(simulation, nodes)),
            });
            [&control_outage, &outage, &cut].into_iter().for_each(|it| simulation.start_fault(it));
            simulation.run_for(SECOND)?;

            simulation.nodes[voters[0]].access_shards(simulation.now, |node| {
                let action = OperatorAction::KillSwitch { firm, is_engaged: true };
                let (command, ids) = (OperatorCommand { command_id: 1, action }, [].into());
                let request = Some(MarketRequest::HaltAll);
                match is_halt {
                    true => _ = node.continue_market_pass(&mut MarketPass::new(Some(1)), request),
                    false => _ = node.poll_operator_command(command, &ids, |_| true),
                }
            });
            run_until(simulation, 8 * SECOND)?;
            if rejoin == Rejoin::Restarted {
                simulation.start_fault(&create_kill(&voters[..1]));
                simulation.run_for(100 * MILLISECOND)?;
                simulation.end_fault(&create_kill(&voters[..1]));
            }
            simulation.end_fault(&outage);
            if rejoin == Rejoin::Late {
                simulation.wait_until(5 * SECOND, |simulation| {
                    let status = simulation.nodes[voters[1]].get_status().expect("the node runs");
                    let leader = status.partitions[0].replica.leader;
                    let is_elected = leader.is_some_and(|node| node.get_index() != voters[0]);
                    is_elected.then_some(()).ok_or("no leader".to_owned())
                })?;
            }
            simulation.end_fault(&cut);
            simulation.run_for(4 * SECOND)?;

            let days = describe_days(simulation);
            assert!(!days.contains("=10"), "{rejoin:?} {is_halt}: {days}");
            assert_eq!(simulation.get_market_status(PARTITION).unwrap().phase, Closed);
            simulation.end_fault(&control_outage);
            simulation.access_member(member, |member, context| member.reconnect(false, context));
            let action = OperatorAction::KillSwitch { firm, is_engaged: false };
            simulation.poll_operator_command(OperatorCommand { command_id: 2, action });
            send_request(simulation, (RESUME_ALL, 3, &[1]))
        });
    }
}

#[test]
fn gives_halts_and_resumes_the_same_result_in_both_orders() {
    for is_reversed in [false, true] {
        assert_correct(
            0,
            |_| {},
            |simulation, _| {
                let symbol = simulation.plan.instruments[0].symbol;
                let (halt, resume) = (
                    MarketRequest::Halt { symbol },
                    MarketRequest::Resume { symbol, auction_ms: Some(0) },
                );
                for (mut commands, expected) in [
                    ([(MarketRequest::HaltAll, 1, &[][..]), (RESUME_ALL, 2, &[1])], None),
                    ([(MarketRequest::HaltAll, 3, &[]), (resume, 4, &[3])], None),
                    (
                        [(RESUME_ALL, 5, &[3]), (MarketRequest::HaltAll, 6, &[])],
                        Some(RejectReason::Halted),
                    ),
                    (
                        [(resume, 7, &[6]), (MarketRequest::HaltAll, 8, &[])],
                        Some(RejectReason::Halted),
                    ),
                    ([(RESUME_ALL, 9, &[6, 8]), (halt, 10, &[])], Some(RejectReason::Halted)),
                    ([(resume, 11, &[10]), (halt, 12, &[])], Some(RejectReason::Halted)),
                    ([(resume, 13, &[12]), (resume, 14, &[12])], None),
                ] {
                    commands.rotate_left(is_reversed.into());

                    commands
                        .into_iter()
                        .try_for_each(|command| send_request(simulation, command))?;

                    assert_eq!(find_rejection(simulation, commands[0].1), expected, "{commands:?}");
                }
                Ok(())
            },
        );
    }
}

#[test]
fn ignores_a_release_that_is_logged_directly_after_a_kill_switch_that_it_did_not_read() {
    assert_correct(
        0,
        |_| {},
        |simulation, _| {
            let firm = simulation.plan.get_firm(simulation.plan.member_count);

            for (command_id, is_engaged) in [(1, true), (2, true), (3, false)] {
                let action = OperatorAction::KillSwitch { firm, is_engaged };
                simulation
                    .poll_started_command(OperatorCommand { command_id, action }, &[1].into());
            }
            simulation.run_for(SECOND)?;

            assert_eq!(find_rejection(simulation, 1), Some(RejectReason::KillSwitch));
            let action = OperatorAction::KillSwitch { firm, is_engaged: false };
            simulation.poll_operator_command(OperatorCommand { command_id: 4, action });
            assert_eq!(find_rejection(simulation, 2), None);
            Ok(())
        },
    );
}

#[test]
fn applies_a_recorded_resumption_after_a_close_that_an_outage_has_delayed() {
    let set_calendar = |plan: &mut Plan| {
        let transitions = [Continuous, Closed].map(Transition::EnterPhase);
        plan.market.calendar =
            Some(create_calendar([SECOND, 4 * SECOND].into_iter().zip(transitions)));
    };
    assert_correct(0, set_calendar, |simulation, _| {
        run_until(simulation, 2 * SECOND)?;
        send_request(simulation, (MarketRequest::HaltAll, 1, &[]))?;

        run_during_outage(simulation, |simulation| {
            send_request(simulation, (RESUME_ALL, 2, &[1]))
        })?;

        assert!(
            describe_days(simulation).ends_with("halted closed"),
            "{}",
            describe_days(simulation)
        );
        Ok(())
    });
}

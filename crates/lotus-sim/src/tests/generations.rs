//! Two replicas lose acknowledged entries while the gateway and the clients keep running.

use super::scenarios::*;
use crate::fault::{Fault, list_links, list_two_way_links};
use crate::market::{OVERNIGHT, create_calendar};
use crate::market_data::MarketDataPlan;
use crate::node::Damage;
use crate::plan::Plan;
use crate::random::{MICROSECOND, Random, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_client::StreamEvent;
use lotus_journal::GroupId;
use lotus_ledger::EntryHeader;
use lotus_ledger::encoding::append_encoded;
use lotus_node::Node;
use lotus_partition::{MarketRequest, PartitionPhase, UnconfirmedChoice};
use lotus_replication::Role;
use lotus_runtime::JobQueue;
use lotus_types::{JournalRecord, OrderId, ReportKind, Side, Symbol, Timestamp, TradingPhase};

pub(super) fn set_phase(simulation: &mut Simulation, phase: TradingPhase) -> Verdict {
    let leader = simulation.find_leader(PARTITION).expect("the partition has a leader");
    simulation.nodes[leader]
        .submit_market_request(MarketRequest::SetPhase { phase }, simulation.now);
    simulation.run_for(5 * ROUND_TRIP)
}

fn count_fills(simulation: &Simulation) -> usize {
    list_reports(simulation)
        .iter()
        .filter(|kind| matches!(kind, ReportKind::Executed { .. }))
        .count()
}

/// Runs `script` without the third replica, wipes the other two, and forces the recovery. Returns
/// the clients' events that would be violations without a forced recovery.
pub(super) fn lose_history(
    simulation: &mut Simulation,
    Roles { leader, successor, third }: Roles,
    script: impl FnOnce(&mut Simulation) -> Verdict,
) -> Result<Vec<String>, Vec<String>> {
    simulation.start_fault(&create_kill(&[third]));
    script(simulation)?;
    force_recovery(simulation, [leader, successor], &create_kill(&[third]))
}

/// Wipes `nodes`, ends the survivor's `fault`, and forces the recovery.
fn start_recovery(simulation: &mut Simulation, nodes: [usize; 2], fault: &Fault) -> Verdict {
    simulation.start_fault(&create_kill(&nodes));
    nodes.iter().for_each(|&node| simulation.nodes[node].damage_disk(Damage::Wipe));
    simulation.end_fault(&create_kill(&nodes));
    simulation.end_fault(fault);
    simulation.wait_until(5 * SECOND, |simulation| {
        let is_forced = force_partition(simulation, nodes[0]);
        is_forced.then_some(()).ok_or("the replica cannot be forced".to_owned())
    })
}

/// Completes [`start_recovery`], and returns the clients' events.
pub(super) fn force_recovery(
    simulation: &mut Simulation,
    nodes: [usize; 2],
    fault: &Fault,
) -> Result<Vec<String>, Vec<String>> {
    start_recovery(simulation, nodes, fault)?;
    Ok(wait_for_generation(simulation))
}

/// Like [`force_recovery`], but also overrides the other replicas, as `lotus admin force-recovery` does.
/// A survivor that still waits serves no entry that has left its memory.
pub(super) fn force_every_replica(
    simulation: &mut Simulation,
    nodes: [usize; 2],
    fault: &Fault,
) -> Result<Vec<String>, Vec<String>> {
    start_recovery(simulation, nodes, fault)?;
    for node in (0..3).filter(|&node| node != nodes[0]) {
        force_partition(simulation, node);
    }
    Ok(wait_for_generation(simulation))
}

/// Returns the clients' events.
fn wait_for_generation(simulation: &mut Simulation) -> Vec<String> {
    let (end_time, mut events) = (simulation.now + 3 * SECOND, Vec::new());
    while simulation.now < end_time {
        events.extend(simulation.run_for(end_time - simulation.now).err().unwrap_or_default());
    }
    let leader = simulation.find_leader(PARTITION).expect("the partition has recovered");
    assert_eq!(simulation.nodes[leader].get_market_status()[0].phase, TradingPhase::Closed);
    events
}

#[test]
fn stops_every_connected_client_whose_messages_a_forced_recovery_loses() {
    for seed in 0..4 {
        let add_receivers = |plan: &mut Plan| {
            plan.market_data = Some(MarketDataPlan::generate(&mut Random::new(seed)))
        };
        let violations = run_script(seed, add_receivers, |simulation, roles| {
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            simulation.run_for(2 * SECOND)?;

            let events = lose_history(simulation, roles, |simulation| {
                send_action(simulation, create_order(2, Side::Sell, 10))?;
                assert_eq!(count_fills(simulation), 2);
                simulation.run_for(SECOND)
            })?;

            let expected = ["InvalidReportNumber", "HistoryLost"];
            assert_eq!(
                events.iter().find(|event| !expected.iter().any(|text| event.contains(text))),
                None
            );
            for text in ["InvalidReportNumber", "subscriber: Stopped"] {
                assert!(
                    events.iter().any(|event| event.contains(text)),
                    "no event contains {text:?}"
                );
            }
            for record in simulation.receivers.as_ref().unwrap().list_records(PARTITION) {
                let last_event = record.events.last();
                assert!(
                    matches!(last_event, Some(StreamEvent::HistoryChanged(_))),
                    "{:?}: {last_event:?}",
                    record.start
                );
            }
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn closes_without_an_uncross_and_continues_a_connected_member_that_has_lost_nothing() {
    for seed in 0..4 {
        let violations = run_script(
            seed,
            |_| {},
            |simulation, roles| {
                set_phase(simulation, TradingPhase::ClosingAuction)?;
                send_action(simulation, create_order(1, Side::Buy, 10))?;
                send_action(simulation, create_order(2, Side::Sell, 10))?;

                // The survivor's process lives on, so it knows that its last entries are final.
                let pause = Fault::Pause { nodes: vec![roles.third] };
                simulation.start_fault(&pause);
                let events = force_recovery(simulation, [roles.leader, roles.successor], &pause)?;

                assert_eq!(events, Vec::<String>::new());
                assert_eq!(count_fills(simulation), 0);
                set_phase(simulation, TradingPhase::Continuous)?;
                assert_eq!(count_fills(simulation), 2);
                let report =
                    simulation.members[simulation.plan.member_count].reports.last().unwrap();
                assert!(report.number > crate::clock::WALL_TIME_ORIGIN / 1000, "{report:?}");
                Ok(())
            },
        );
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

/// Sends order 1, and returns as soon as its entry has reached `standby`.
fn send_order_to_standby(simulation: &mut Simulation, standby: usize) -> Verdict {
    let symbol = simulation.plan.instruments[0].symbol;
    let old_index = get_status(simulation, standby).last_index;
    simulation.access_member(simulation.plan.member_count, |member, context| {
        member.send_request(symbol, create_order(1, Side::Buy, 10), context);
    });
    simulation.poll_until(SECOND, 10 * MICROSECOND, |simulation| {
        let has_entry = get_status(simulation, standby).last_index > old_index;
        has_entry.then_some(()).ok_or("the standby lacks the order".to_owned())
    })
}

#[test]
fn continues_a_member_whose_last_order_only_a_standby_holds_without_its_commit() {
    for seed in 0..4 {
        let violations = run_script(
            seed,
            |_| {},
            |simulation, roles| {
                let Roles { leader, successor, third } = roles;
                // The survivor spends its vote of the leader's term.
                run_fault(simulation, &create_kill(&[successor]), ROUND_TRIP)?;
                simulation.wait_until_healthy()?;
                wait_for_quiet_links(simulation)?;
                send_order_to_standby(simulation, successor)?;
                let cut = Fault::Cut { links: list_links(&[leader], &[successor]) };
                simulation.start_fault(&cut);
                simulation.poll_until(SECOND, 10 * MICROSECOND, |simulation| {
                    list_reports(simulation).first().map(drop).ok_or("no report".to_owned())
                })?;

                // No running node remembers the commit.
                let kill = create_kill(&[GATEWAY]);
                simulation.start_fault(&kill);
                simulation.start_fault(&create_kill(&[leader, third]));
                simulation.run_for(SECOND)?;
                simulation.end_fault(&cut);
                simulation.run_for(ROUND_TRIP)?;
                let status = get_status(simulation, successor);
                assert!(status.commit_index < status.durable_index, "{status:?}");
                simulation.end_fault(&create_kill(&[leader, third]));
                let events = force_recovery(simulation, [leader, third], &kill)?;

                assert_eq!(events, Vec::<String>::new());
                set_phase(simulation, TradingPhase::Continuous)?;
                send_action(simulation, create_order(2, Side::Sell, 10))?;
                assert_eq!(count_fills(simulation), 2);
                Ok(())
            },
        );
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

/// Leaves order 1 uncommitted on the leader, and returns the fault that isolates the leader.
fn isolate_leader_with_order(
    simulation: &mut Simulation,
    roles: Roles,
) -> Result<Fault, Vec<String>> {
    let Roles { leader, successor, third } = roles;
    simulation.run_for(2 * SECOND)?;
    let cut = Fault::Cut { links: list_two_way_links(&[leader], &[successor, third]) };
    simulation.start_fault(&cut);
    send_action(simulation, create_order(1, Side::Buy, 10))?;
    // Otherwise the gateway's node would relay between the replicas.
    let isolation =
        Fault::Cut { links: list_two_way_links(&[leader], &[successor, third, GATEWAY]) };
    simulation.start_fault(&isolation);
    simulation.end_fault(&cut);
    Ok(isolation)
}

/// Leaves order 1 uncommitted on the leader while the others commit order 2. Returns the fault that
/// still isolates the leader.
fn depose_leader(simulation: &mut Simulation, roles: Roles) -> Result<Fault, Vec<String>> {
    let Roles { successor, third, .. } = roles;
    let isolation = isolate_leader_with_order(simulation, roles)?;
    simulation.run_for(2 * SECOND)?;
    // The majority gives this order the numbers that order 1 has in the deposed leader's log.
    send_action(simulation, create_order(2, Side::Sell, 10))?;
    simulation.run_for(SECOND)?;
    let reports = list_reports(simulation);
    assert!(matches!(reports[..], [ReportKind::Accepted { order_id: OrderId(2), .. }]));

    // Their unsent appends must expire before the cut ends.
    run_fault(simulation, &create_kill(&[successor, third]), SECOND)?;
    Ok(isolation)
}

/// Leaves the gateway's node without evidence against the entries of a deposed leader, so that a
/// forced recovery keeps their requests.
pub(super) fn forget_term_starts(plan: &mut Plan) {
    plan.replica.max_term_start_count = 0;
}

fn list_accepted_orders(simulation: &mut Simulation) -> Vec<u64> {
    let records = simulation.read_journals().unwrap().remove(0).into_iter();
    Vec::from_iter(records.filter_map(|record| match record {
        JournalRecord::Report(_, report) if !report.symbol.is_reserved() => match report.kind {
            ReportKind::Accepted { order_id, .. } => Some(order_id.0),
            _ => None,
        },
        _ => None,
    }))
}

#[test]
fn discards_the_requests_of_a_deposed_leader_that_its_successor_has_replaced() {
    for seed in 0..4 {
        let violations = run_script(
            seed,
            |_| {},
            |simulation, roles| {
                let isolation = depose_leader(simulation, roles)?;
                if seed % 2 == 1 {
                    // The only evidence is then on that node's disk.
                    run_fault(simulation, &create_kill(&[GATEWAY]), ROUND_TRIP)?;
                }

                force_recovery(simulation, [roles.successor, roles.third], &isolation)?;

                assert_eq!(list_accepted_orders(simulation), [0; 0], "seed {seed}");
                Ok(())
            },
        );
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn awaits_the_operator_for_the_requests_of_a_deposed_leader_whose_successor_is_unknown() {
    for (choice, expected) in
        [(UnconfirmedChoice::Keep, &[1][..]), (UnconfirmedChoice::Discard, &[])]
    {
        let violations = run_script(0, forget_term_starts, |simulation, roles| {
            let isolation = depose_leader(simulation, roles)?;
            simulation.nodes.iter_mut().for_each(|node| node.unconfirmed_choice = None);
            start_recovery(simulation, [roles.successor, roles.third], &isolation)?;
            // The question outlasts the leader that asks it.
            for _ in 0..2 {
                simulation.run_for(4 * SECOND)?;
                let list_requests =
                    |node: &Node| node.find_partition(PARTITION)?.list_unconfirmed_requests();
                let waiting = REPLICAS.iter().find_map(|&node| {
                    Some((
                        node,
                        simulation.nodes[node].access_partition(
                            simulation.now,
                            PARTITION,
                            list_requests,
                        )??,
                    ))
                });
                let (leader, unconfirmed) = waiting.expect("a leader awaits the choice");
                let actions = Vec::from_iter(unconfirmed.requests.iter().map(|it| it.action));
                assert_eq!(actions, [create_order(1, Side::Buy, 10)]);
                assert_eq!(list_reports(simulation).len(), 1);
                run_fault(simulation, &create_kill(&[leader]), SECOND)?;
            }

            simulation.nodes.iter_mut().for_each(|node| node.unconfirmed_choice = Some(choice));
            wait_for_generation(simulation);

            assert_eq!(list_accepted_orders(simulation), expected, "{choice:?}");
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "{choice:?}");
    }
}

#[test]
fn discards_the_requests_of_a_deposed_leader_after_many_later_terms() {
    for seed in 0..2 {
        let violations = run_script(
            seed,
            |plan| plan.replica.max_term_start_count = 2,
            |simulation, roles| {
                let standbys = [roles.successor, roles.third];
                let isolation = isolate_leader_with_order(simulation, roles)?;
                simulation.run_for(3 * SECOND)?;
                for _ in 0..5 {
                    let term = get_status(simulation, roles.third).last_term;
                    let links = list_two_way_links(&[roles.successor], &[roles.third, GATEWAY]);
                    run_fault(simulation, &Fault::Cut { links }, 2 * SECOND)?;
                    simulation.run_for(3 * SECOND)?;
                    assert!(get_status(simulation, roles.third).last_term > term, "seed {seed}");
                    if seed == 1 {
                        run_fault(simulation, &create_kill(&[GATEWAY]), ROUND_TRIP)?;
                    }
                }
                run_fault(simulation, &create_kill(&standbys), SECOND)?;

                force_recovery(simulation, standbys, &isolation)?;

                assert_eq!(list_accepted_orders(simulation), [0; 0], "seed {seed}");
                Ok(())
            },
        );
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn discards_the_requests_of_a_deposed_leader_whose_successor_hands_over_at_once() {
    for seed in 0..4 {
        let violations = run_script(
            seed,
            |_| {},
            |simulation, roles| {
                let standbys = [roles.successor, roles.third];
                let isolation = isolate_leader_with_order(simulation, roles)?;
                let find_leader = |simulation: &Simulation| {
                    let is_serving = |&node: &usize| {
                        let status = simulation.nodes[node].get_status();
                        status.is_some_and(|it| it.partitions[0].phase == PartitionPhase::Trading)
                    };
                    standbys.into_iter().find(is_serving).ok_or("no standby leads".to_owned())
                };
                simulation.poll_until(5 * SECOND, 100 * MICROSECOND, |simulation| {
                    find_leader(simulation).map(drop)
                })?;
                let successor = find_leader(simulation).unwrap();
                let short_term = get_status(simulation, successor).term;
                simulation.nodes[successor].access_venue(simulation.now, Node::prepare_to_stop);
                simulation.network.wake_host(successor, simulation.now);
                simulation.run_for(ROUND_TRIP)?;
                assert!(get_status(simulation, successor).term > short_term, "seed {seed}");
                simulation.run_for(3 * SECOND)?;
                run_fault(simulation, &create_kill(&standbys), SECOND)?;

                force_recovery(simulation, standbys, &isolation)?;

                assert_eq!(list_accepted_orders(simulation), [0; 0], "seed {seed}");
                Ok(())
            },
        );
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn discards_the_requests_of_a_deposed_leader_that_entries_of_an_earlier_term_have_replaced() {
    let violations = run_script(
        0,
        |_| {},
        |simulation, Roles { leader, successor, third }| {
            simulation.run_for(2 * SECOND)?;
            let isolate = |node, others: [usize; 3]| Fault::Cut {
                links: list_two_way_links(&[node], &others),
            };
            let isolations = [
                isolate(leader, [successor, third, GATEWAY]),
                isolate(third, [leader, successor, GATEWAY]),
                isolate(successor, [leader, third, GATEWAY]),
            ];
            simulation.start_fault(&isolations[0]);
            simulation.nodes[leader].access_partition(simulation.now, PARTITION, |node| {
                let (group, mut entry) = (node.find_group(GroupId(0)).unwrap(), Vec::new());
                append_encoded(&mut entry, &EntryHeader::Commands { timestamp: Timestamp(0) });
                (0..8).for_each(|_| _ = group.propose(&entry).unwrap());
            });
            simulation.network.wake_host(leader, simulation.now);
            simulation.poll_until(5 * SECOND, 10 * MICROSECOND, |simulation| {
                let is_elected = get_status(simulation, successor).role == Role::Leader;
                is_elected.then_some(()).ok_or("the successor does not lead".to_owned())
            })?;
            simulation.start_fault(&isolations[1]);
            simulation.run_for(ROUND_TRIP / 4)?;
            send_action(simulation, create_order(1, Side::Buy, 10))?;

            // The first leader commits its own entries at the indexes of the successor's.
            simulation.start_fault(&isolations[2]);
            isolations[..2].iter().for_each(|fault| simulation.end_fault(fault));
            simulation.run_for(4 * SECOND)?;
            assert_eq!(list_reports(simulation), []);
            run_fault(simulation, &create_kill(&[leader, third]), SECOND)?;

            force_recovery(simulation, [leader, third], &isolations[2])?;

            assert_eq!(list_accepted_orders(simulation), [0; 0]);
            Ok(())
        },
    );
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn keeps_the_requests_of_a_deposed_leader_that_its_successor_has_committed() {
    for seed in 0..4 {
        let violations = run_script(
            seed,
            |_| {},
            |simulation, Roles { leader, successor, third }| {
                simulation.run_for(2 * SECOND)?;
                // Order 1 reaches the standbys, and their acknowledgements do not return.
                let cut = Fault::Cut { links: list_links(&[successor, third], &[leader]) };
                simulation.start_fault(&cut);
                send_action_and_wait(simulation, create_order(1, Side::Buy, 10), ROUND_TRIP / 2)?;
                let links = list_two_way_links(&[leader], &[successor, third, GATEWAY]);
                let isolation = Fault::Cut { links };
                simulation.start_fault(&isolation);
                simulation.end_fault(&cut);
                simulation.run_for(3 * SECOND)?;
                let status = get_status(simulation, leader);
                assert!(status.commit_index < status.last_index, "{status:?}");
                assert!(matches!(list_reports(simulation)[..], [ReportKind::Accepted { .. }]));
                run_fault(simulation, &create_kill(&[successor, third]), SECOND)?;

                force_recovery(simulation, [successor, third], &isolation)?;

                assert_eq!(list_accepted_orders(simulation), [1], "seed {seed}");
                Ok(())
            },
        );
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

/// Asserts that the journal has only order 1 of [`depose_leader`], with a number of a later generation.
fn assert_order_is_renumbered(simulation: &mut Simulation) {
    let mut order_ids = Vec::new();
    for record in simulation.read_journals().unwrap().remove(0) {
        if let JournalRecord::Report(_, report) = record
            && let ReportKind::Accepted { order_id, .. } = report.kind
            && !report.symbol.is_reserved()
        {
            assert!(report.number > crate::clock::WALL_TIME_ORIGIN / 1000, "{report:?}");
            order_ids.push(order_id.0);
        }
    }
    assert_eq!(order_ids, [1]);
}

#[test]
fn numbers_the_uncommitted_entries_of_a_deposed_leader_in_the_new_generation() {
    for seed in 0..4 {
        let add_receivers = |plan: &mut Plan| {
            forget_term_starts(plan);
            plan.market_data = Some(MarketDataPlan::generate(&mut Random::new(seed)))
        };
        let violations = run_script(seed, add_receivers, |simulation, roles| {
            let Roles { successor, third, .. } = roles;
            let isolation = depose_leader(simulation, roles)?;
            let events = force_recovery(simulation, [successor, third], &isolation)?;

            for text in ["InvalidReportNumber", "HistoryLost"] {
                assert!(events.iter().any(|event| event.contains(text)), "no {text} in {events:?}");
            }
            for record in simulation.receivers.as_ref().unwrap().list_records(PARTITION) {
                let event = record.events.last();
                assert!(matches!(event, Some(StreamEvent::HistoryChanged(_))), "{event:?}");
            }
            assert_order_is_renumbered(simulation);
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

/// Forces a recovery from a deposed leader, and calls `interrupt` with the new leader once that has
/// committed order 1 and has not logged the generation. With the term starts, it discards the order.
fn interrupt_recovery(interrupt: impl Fn(&mut Simulation, usize) -> Verdict) {
    for (seed, has_term_starts) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let adjust_plan: fn(&mut Plan) = if has_term_starts { |_| {} } else { forget_term_starts };
        let violations = run_script(seed, adjust_plan, |simulation, roles| {
            let isolation = depose_leader(simulation, roles)?;
            start_recovery(simulation, [roles.successor, roles.third], &isolation)?;
            // A leader needs a job of this queue before it logs a generation.
            for node in REPLICAS {
                let queue = JobQueue::Rebuild(PARTITION.0);
                simulation.nodes[node].occupy_job_queue(queue, simulation.now, 60 * SECOND);
            }
            simulation.run_for(2 * SECOND)?;
            let leader = simulation.find_leader(PARTITION).expect("the override has committed");

            interrupt(simulation, leader)?;

            let events = wait_for_generation(simulation);
            for text in ["InvalidReportNumber", "HistoryLost"] {
                assert!(events.iter().any(|event| event.contains(text)), "no {text} in {events:?}");
            }
            match has_term_starts {
                true => assert_eq!(list_accepted_orders(simulation), [0; 0], "seed {seed}"),
                false => assert_order_is_renumbered(simulation),
            }
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}, {has_term_starts}");
    }
}

#[test]
fn renumbers_the_forced_entries_if_the_leader_fails_before_it_logs_the_generation() {
    interrupt_recovery(|simulation, leader| {
        // The standbys then know of the override only from their disks, and have no queued jobs.
        let standbys = [1, 2].map(|offset| (leader + offset) % REPLICAS.len());
        for node in standbys {
            run_fault(simulation, &create_kill(&[node]), ROUND_TRIP)?;
            simulation.run_for(ROUND_TRIP)?;
            let queue = JobQueue::Rebuild(PARTITION.0);
            simulation.nodes[node].occupy_job_queue(queue, simulation.now, 2 * SECOND);
            simulation.run_for(SECOND * 3 / 4)?;
        }
        let leader = simulation.find_leader(PARTITION).expect("the standbys have recovered");
        simulation.start_fault(&create_kill(&[leader]));
        Ok(())
    });
}

#[test]
fn renumbers_the_forced_entries_if_a_second_override_precedes_the_generation() {
    interrupt_recovery(|simulation, leader| {
        let [survivor, other] = [1, 2].map(|offset| (leader + offset) % REPLICAS.len());
        simulation.start_fault(&create_kill(&[survivor]));
        start_recovery(simulation, [leader, other], &create_kill(&[survivor]))
    });
}

#[test]
fn renumbers_the_forced_entries_if_the_next_survivor_has_only_a_part_of_their_range() {
    assert!(list_cut_delays().any(|delay| force_from_partial_range(delay, false)));
}

#[test]
fn renumbers_the_forced_entries_if_that_survivor_has_restarted() {
    assert!(list_cut_delays().any(|delay| force_from_partial_range(delay, true)));
}

fn list_cut_delays() -> impl Iterator<Item = u64> {
    (0..100).map(|step| step * 50 * MICROSECOND)
}

/// Asserts that order 1 does not keep the number 3, under which the member has received the lost
/// order 2. Returns false if `cut_delay` does not end the survivor's catch-up directly after order 1.
fn force_from_partial_range(cut_delay: u64, is_survivor_restarted: bool) -> bool {
    let mut has_partial_range = false;
    let send_single_entries = |plan: &mut Plan| {
        forget_term_starts(plan);
        (
            plan.replica.max_message_bytes,
            plan.replica.window_bytes,
            plan.replica.catch_up_chunk_bytes,
        ) = (1, 1, 1);
    };
    let violations = run_script(0, send_single_entries, |simulation, roles| {
        let Roles { leader, successor, third } = roles;
        let isolation = depose_leader(simulation, roles)?;
        let last_forced_index = get_status(simulation, leader).last_index;
        start_recovery(simulation, [successor, third], &isolation)?;
        let cut = Fault::Cut { links: list_two_way_links(&[third], &[leader, successor, GATEWAY]) };
        simulation.start_fault(&cut);
        wait_for_generation(simulation);
        simulation.end_fault(&cut);
        simulation.poll_until(5 * SECOND, 10 * MICROSECOND, |simulation| {
            let is_near = get_status(simulation, third).commit_index + 2 >= last_forced_index;
            is_near.then_some(()).ok_or("the catch-up has not approached order 1".to_owned())
        })?;
        simulation.run_for(cut_delay)?;
        simulation.start_fault(&cut);
        run_fault(simulation, &create_kill(&[leader, successor]), SECOND)?;
        let status = get_status(simulation, third);
        has_partial_range = [status.commit_index, status.last_index] == [last_forced_index; 2];
        if !has_partial_range {
            return Ok(());
        } else if is_survivor_restarted {
            let stop = Fault::Stop { nodes: vec![third], is_power_loss: true, damage: None };
            run_fault(simulation, &stop, ROUND_TRIP)?;
            simulation.run_for(ROUND_TRIP)?;
        }

        start_recovery(simulation, [leader, successor], &cut)?;
        // As the operator's command does, this forces each replica that still waits.
        for node in [successor, third] {
            let _client_events = simulation.run_for(SECOND);
            force_partition(simulation, node);
        }
        wait_for_generation(simulation);

        assert_order_is_renumbered(simulation);
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
    has_partial_range
}

#[test]
fn keeps_a_recovered_market_closed_against_the_schedule_until_an_operator_sets_a_phase() {
    let set_calendar = |plan: &mut Plan| {
        let list_transitions = |second| (second * SECOND..).step_by(100_000_000).zip(OVERNIGHT);
        plan.market.calendar =
            Some(create_calendar([10, 14].into_iter().flat_map(list_transitions)));
    };
    let violations = run_script(0, set_calendar, |simulation, roles| {
        let get_phase =
            |simulation: &Simulation| simulation.get_market_status(PARTITION).unwrap().phase;
        simulation.run_for(2 * SECOND)?;
        lose_history(simulation, roles, |_| Ok(()))?;
        assert!(simulation.now < 10 * SECOND);

        while simulation.now < 13 * SECOND {
            simulation.run_for(ROUND_TRIP)?;
            assert_eq!(get_phase(simulation), TradingPhase::Closed);
        }

        set_phase(simulation, TradingPhase::PreOpen)?;
        simulation.run_for(3 * SECOND)?;
        assert_eq!(get_phase(simulation), TradingPhase::Continuous);
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

/// Returns every replica to its backed-up disk while `stopped_nodes` restart.
pub(super) fn roll_back_replicas(simulation: &mut Simulation, stopped_nodes: &[usize]) -> Verdict {
    simulation.start_fault(&create_kill(stopped_nodes));
    REPLICAS.iter().for_each(|&node| simulation.nodes[node].damage_disk(Damage::Rollback));
    simulation.end_fault(&create_kill(stopped_nodes));
    simulation.run_for(5 * SECOND)
}

pub(super) fn has_proven_loss(
    simulation: &Simulation,
    partition: lotus_types::PartitionId,
) -> bool {
    let mut statuses = simulation.nodes.iter().filter_map(|node| node.get_group_status(partition));
    statuses.all(|status| status.is_loss_proven())
}

#[test]
fn stops_a_partition_whose_log_ends_before_the_position_of_a_gateway() {
    for seed in 0..4 {
        let violations = run_script(
            seed,
            |_| {},
            |simulation, _| {
                REPLICAS.iter().for_each(|&node| simulation.nodes[node].back_up_disk());
                send_action(simulation, create_order(1, Side::Buy, 10))?;

                roll_back_replicas(simulation, &REPLICAS)?;

                assert!(has_proven_loss(simulation, PARTITION));
                Ok(())
            },
        );
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

/// Adds two partitions on six more nodes.
pub(super) fn add_other_partitions(plan: &mut Plan) {
    let create_node = |id: u16| crate::plan::NodePlan {
        zone: id % 3,
        is_matching: id < 9,
        is_gateway: id == 9,
        drift_ppm: 0,
    };
    plan.nodes = (0..10).map(create_node).collect();
    (plan.partition_count, plan.probe_symbols) = (3, Symbol::list_probes(3));
}

/// The second order would get the report numbers of the lost first one, and hide that loss from the member.
#[test]
fn applies_no_request_behind_a_fence_that_proves_a_loss() {
    let adjust_plan = |plan: &mut Plan| {
        // A gateway that reaches no leader would end its sessions.
        add_other_partitions(plan);
        let deadline = std::time::Duration::from_secs(5);
        (plan.venue.order_deadline, plan.venue.cancel_deadline) = (deadline, deadline);
    };
    for seed in 0..4 {
        let violations = run_script(seed, adjust_plan, |simulation, _| {
            let send_order = |simulation: &mut Simulation| {
                let symbol = simulation.plan.probe_symbols[0];
                simulation.access_member(simulation.plan.member_count, |member, context| {
                    member.send_request(symbol, lotus_types::PROBE_ORDER, context);
                });
                simulation.run_for(ROUND_TRIP)
            };
            REPLICAS.iter().for_each(|&node| simulation.nodes[node].back_up_disk());
            send_order(simulation)?;
            simulation.start_fault(&create_kill(&REPLICAS));
            REPLICAS.iter().for_each(|&node| simulation.nodes[node].damage_disk(Damage::Rollback));
            simulation.run_for(ROUND_TRIP)?;
            send_order(simulation)?;
            // The leader would drop a request that arrives before its node has synchronized.
            let gateway_pause = Fault::Pause { nodes: vec![simulation.nodes.len() - 1] };
            simulation.start_fault(&gateway_pause);
            simulation.end_fault(&create_kill(&REPLICAS));
            simulation.run_for(3 * SECOND)?;
            assert!(super::scenarios::is_trading(simulation, PARTITION));
            simulation.end_fault(&gateway_pause);
            simulation.run_for(3 * SECOND)?;
            assert!(has_proven_loss(simulation, PARTITION));

            assert!(REPLICAS.iter().any(|&node| force_partition(simulation, node)));
            let events = wait_for_generation(simulation);

            let is_refused = events.iter().any(|event| event.contains("InvalidReportNumber"));
            assert!(is_refused, "seed {seed}: the member with a lost report continues: {events:?}");
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn stops_only_the_member_if_its_own_claim_is_beyond_the_log() {
    let violations = run_script(
        0,
        |_| {},
        |simulation, _| {
            REPLICAS.iter().for_each(|&node| simulation.nodes[node].back_up_disk());
            send_action(simulation, create_order(1, Side::Buy, 10))?;

            let events = roll_back_replicas(simulation, &[0, 1, 2, GATEWAY]).unwrap_err();

            assert!(events[0].contains("InvalidReportNumber"), "{events:?}");
            simulation.access_member(simulation.plan.member_count, |member, context| {
                member.pause_until(u64::MAX, context)
            });
            simulation.run_for(2 * SECOND)?;
            assert!(simulation.find_leader(PARTITION).is_some());
            Ok(())
        },
    );
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn stops_a_partition_whose_log_ends_before_a_fix_position_in_other_partitions() {
    // Every node restarts without its committed positions, so that only the session's stored
    // position remains as evidence.
    assert_loss_of_fix_report_is_proven(&Vec::from_iter(0..10));
}

#[test]
fn stops_a_partition_that_lost_a_fix_report_while_other_nodes_keep_running() {
    assert_loss_of_fix_report_is_proven(&[0, 1, 2, 9]);
}

fn assert_loss_of_fix_report_is_proven(restarted_nodes: &[usize]) {
    let adjust_plan = |plan: &mut Plan| {
        add_other_partitions(plan);
        plan.fix_garble_percent = Some(0);
    };
    let violations = run_script(0, adjust_plan, |simulation, _| {
        let (symbol, voters) = (simulation.plan.probe_symbols[0], get_status(simulation, 0).voters);
        assert!(voters.iter().all(|node| REPLICAS.contains(&node.get_index())), "{voters:?}");
        simulation.run_for(SECOND)?;
        REPLICAS.iter().for_each(|&node| simulation.nodes[node].back_up_disk());
        simulation.access_member(0, |member, context| {
            member.send_request(symbol, lotus_types::PROBE_ORDER, context);
        });
        // The member confirms the report.
        simulation.run_for(2 * SECOND)?;

        for &node in restarted_nodes.iter().filter(|node| !REPLICAS.contains(node)) {
            let path =
                std::path::Path::new(crate::plan::DATA_DIRECTORY).join("committed-positions");
            simulation.nodes[node].corrupt_byte(&path, 20);
        }
        roll_back_replicas(simulation, restarted_nodes)?;

        assert!(has_proven_loss(simulation, PARTITION));
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn continues_a_member_from_a_restarted_survivor_that_has_stored_the_commit() {
    for seed in 0..4 {
        let script = |simulation: &mut Simulation, Roles { leader, successor, third }| {
            set_phase(simulation, TradingPhase::ClosingAuction)?;
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            send_action(simulation, create_order(2, Side::Sell, 10))?;
            let expected = get_status(simulation, leader).commit_index;
            simulation.wait_until(SECOND, |simulation| {
                let store = simulation.read_store(third).map_err(|error| error.to_string())?;
                let commit = store.get_group(lotus_journal::GroupId(PARTITION.0)).hard_state.commit;
                (commit >= expected).then_some(()).ok_or(format!("the stored commit is {commit}"))
            })?;
            let kill = create_kill(&[third, GATEWAY]);
            simulation.start_fault(&kill);

            let events = force_recovery(simulation, [leader, successor], &kill)?;

            assert_eq!((events, count_fills(simulation)), (Vec::new(), 0));
            set_phase(simulation, TradingPhase::Continuous)?;
            assert_eq!(count_fills(simulation), 2);
            Ok(())
        };
        assert_eq!(run_script(seed, |_| {}, script), Vec::<String>::new(), "seed {seed}");
    }
}

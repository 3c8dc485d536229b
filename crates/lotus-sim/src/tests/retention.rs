//! Archiving and removing closed days while replicas stop, return and lose their disks.

use super::logins::Connection;
use super::scenarios::*;
use super::storage::{list_files, set_small_files};
use super::trading_day::execute_request;
use crate::fault::Fault;
use crate::node::Damage;
use crate::plan::{DATA_DIRECTORY, Plan};
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_ledger::{Command, MarketCommand};
use lotus_partition::MarketRequest;
use lotus_protocol::{PartitionPosition, ServerMessage};
use lotus_types::TradingPhase;

fn set_retention(plan: &mut Plan) {
    set_small_files(plan);
    (plan.has_archive_directory, plan.retention.retained_day_count) = (true, Some(1));
}

/// Applies `Plan::edited_rules`, as `lotus admin set` does.
pub(super) fn edit_settings(simulation: &mut Simulation, node: usize) -> Verdict {
    let (previous, settings) = (String::new(), crate::reference::EDITED_SETTINGS.to_owned());
    assert!(simulation.change_reference(
        node,
        lotus_access::ReferenceChange::ReplaceSettings {
            previous,
            settings,
            schedule_start: None,
            omitted_partitions: Vec::new()
        }
    ));
    simulation.run_for(SECOND)
}

pub(super) fn get_retention_error(simulation: &mut Simulation, node: usize) -> Option<String> {
    simulation.nodes[node].get_status().unwrap().partitions.remove(0).retention.error
}

pub(super) fn trade_day(simulation: &mut Simulation, day_number: u32) -> Verdict {
    send_traffic(simulation, 500)?;
    execute_request(simulation, MarketRequest::EndDay { day_number })?;
    execute_request(simulation, MarketRequest::SetPhase { phase: TradingPhase::Continuous })
}

pub(super) fn wait_for_removal(simulation: &mut Simulation, nodes: &[usize]) -> Verdict {
    let first_file = format!("{DATA_DIRECTORY}/group-0/entries-000000000001");
    simulation.wait_until(30 * SECOND, |simulation| {
        match nodes.iter().find(|&&node| !list_files(simulation, node, &first_file).is_empty()) {
            Some(node) => Err(format!("node {node} still has the first day")),
            None => Ok(()),
        }
    })
}

pub(super) fn wait_for_days(
    simulation: &mut Simulation,
    nodes: &[usize],
    expected_count: usize,
) -> Verdict {
    simulation.wait_until(30 * SECOND, |simulation| {
        nodes.iter().try_for_each(|&node| {
            let status = simulation.nodes[node].get_status().ok_or("a node is not running")?;
            let count = status.partitions[0].retention.finished_day_count;
            (count == expected_count).then_some(()).ok_or(format!("node {node} has {count} days"))
        })
    })
}

/// The history check reads the removed days from the archive directories.
#[test]
fn archives_and_removes_days_while_replicas_lose_power_and_disks() {
    for seed in 0..12 {
        let violations = find_violations(seed, set_retention, |simulation, roles| {
            let stop = |nodes: &[usize], damage| Fault::Stop {
                nodes: nodes.to_vec(),
                is_power_loss: true,
                damage,
            };
            send_traffic(simulation, 200)?;
            simulation.start_fault(&Fault::BackUpDisk { node: roles.leader });
            // This replica returns after the entries that follow its log have expired.
            let absence = stop(&[roles.third], None);
            simulation.start_fault(&absence);
            (1..=2).try_for_each(|day_number| trade_day(simulation, day_number))?;
            wait_for_removal(simulation, &[roles.leader, roles.successor])?;
            simulation.end_fault(&absence);
            simulation.wait_until_healthy()?;

            let faults = [
                stop(&REPLICAS, None),
                stop(&[roles.successor], Some(Damage::Wipe)),
                stop(&[roles.leader], Some(Damage::Rollback)),
            ];
            for (day_number, fault) in (3..).zip(faults) {
                trade_day(simulation, day_number)?;
                simulation.run_for(seed * 110 * MILLISECOND)?;
                run_fault(simulation, &fault, ROUND_TRIP)?;
                simulation.wait_until_healthy()?;
            }
            wait_for_removal(simulation, &REPLICAS)
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

/// A forced recovery can leave a partition with fewer cuts than the others.
#[test]
fn counts_the_cuts_with_which_a_partition_catches_up_as_one() {
    let violations = find_violations(0, set_retention, |simulation, Roles { leader, .. }| {
        send_traffic(simulation, 500)?;

        execute_request(simulation, MarketRequest::CutJournal { cut_count: 2 })?;
        wait_for_days(simulation, &REPLICAS, 3)?;

        assert_eq!(get_status(simulation, leader).history.first_index, 1);
        execute_request(simulation, MarketRequest::CutJournal { cut_count: 3 })?;
        wait_for_removal(simulation, &REPLICAS)
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn stops_a_node_whose_disk_fails_on_the_snapshot_of_a_closed_day() {
    (0..4).for_each(fail_disk_at_end_of_day);
}

/// Fails each disk operation in turn, until the node has completed them all.
fn fail_disk_at_end_of_day(seed: u64) {
    let is_running = std::cell::Cell::new(false);
    for operation_count in 0..200 {
        let violations = find_violations(
            seed,
            |_| {},
            |simulation, Roles { third, .. }| {
                // Otherwise a later operation would stop a node that has ignored this failure.
                simulation.nodes[third].make_disk_failures_transient();
                let fault = Fault::FailDisk { node: third, operation_count };
                simulation.start_fault(&fault);
                execute_request(simulation, MarketRequest::EndDay { day_number: 1 })?;
                is_running.set(true);
                for _ in 0..1000 {
                    simulation.run_for(MILLISECOND)?;
                    is_running.update(|was_running| {
                        was_running && simulation.nodes[third].get_status().is_some()
                    });
                }
                if is_running.get() {
                    let has_failed = simulation.nodes[third].has_failed_disk();
                    assert!(
                        !has_failed,
                        "seed {seed}: the node outlived operation {operation_count}"
                    );
                    // The earlier iterations have therefore failed each operation of the snapshot.
                    let retention =
                        &simulation.nodes[third].get_status().unwrap().partitions[0].retention;
                    assert_eq!(retention.finished_day_count, 1, "seed {seed}");
                    let prefix = format!("{DATA_DIRECTORY}/group-0/snapshot-");
                    assert!(!list_files(simulation, third, &prefix).is_empty(), "seed {seed}");
                }
                simulation.end_fault(&fault);
                Ok(())
            },
        );
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}, operation {operation_count}");
        if is_running.get() {
            return assert!(operation_count > 0);
        }
    }
    panic!("the end of the day took more than 200 operations");
}

#[test]
fn removes_nothing_by_default_or_while_a_day_cannot_be_archived() {
    for is_configured in [false, true] {
        let adjust_plan = if is_configured { set_retention } else { set_small_files };
        let violations = find_violations(0, adjust_plan, |simulation, Roles { third, .. }| {
            simulation.nodes[third]
                .set_free_bytes(Some(simulation.plan.store.disk_reserve_size - 1));
            (1..=3).try_for_each(|day_number| trade_day(simulation, day_number))?;
            simulation.run_for(5 * SECOND)?;

            let status = simulation.nodes[third].get_status().unwrap().partitions.remove(0);
            assert_eq!(status.replica.history.first_index, 1);
            assert_eq!(status.retention.error.is_some(), is_configured);
            assert_eq!(status.retention.finished_day_count, if is_configured { 0 } else { 3 });
            simulation.nodes[third].set_free_bytes(None);
            wait_for_removal(simulation, if is_configured { &REPLICAS } else { &[] })
        });
        assert_eq!(violations, Vec::<String>::new());
    }
}

#[test]
fn awaits_and_archives_none_of_the_days_that_expired_while_it_was_down() {
    for seed in 0..4 {
        let violations = find_violations(seed, set_retention, |simulation, roles| {
            // Without space for the copy, the replica stops before it has archived day 1.
            let reserve_size = simulation.plan.store.disk_reserve_size;
            simulation.nodes[roles.third].set_free_bytes(Some(reserve_size - 1));
            trade_day(simulation, 1)?;
            send_traffic(simulation, 100)?;
            simulation.run_for(SECOND)?;
            let absence = create_kill(&[roles.third]);
            simulation.start_fault(&absence);
            simulation.nodes[roles.third].set_free_bytes(None);
            (2..=4).try_for_each(|day_number| trade_day(simulation, day_number))?;
            wait_for_days(simulation, &[roles.leader, roles.successor], 4)?;
            simulation.end_fault(&absence);
            wait_for_days(simulation, &REPLICAS, 4)?;
            wait_for_removal(simulation, &REPLICAS)?;

            let [expected, actual] =
                [roles.leader, roles.third].map(|node| get_status(simulation, node).history);
            assert_eq!(actual, expected);
            assert!(list_files(simulation, roles.third, "incomplete-day").is_empty());
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

/// Makes `nodes` remove the first day without a boundary, as releases before 0.4.0 did.
pub(super) fn remove_day_locally(simulation: &mut Simulation, nodes: &[usize]) {
    for &node in nodes {
        simulation.nodes[node].access_partition(simulation.now, PARTITION, |venue| {
            let partition = venue.find_partition(PARTITION).unwrap();
            let index = partition.access_ledger(|ledger| ledger.trading_day.boundaries[0].index);
            let archive = partition.group.get_archive();
            archive.set_first_index(index.unwrap()).unwrap();
            while archive.remove_expired_file().unwrap() {}
        });
    }
}

#[test]
fn fetches_again_the_days_that_a_replica_has_removed_without_a_boundary() {
    let violations = find_violations(0, set_small_files, |simulation, roles| {
        trade_day(simulation, 1)?;
        wait_for_days(simulation, &REPLICAS, 1)?;

        remove_day_locally(simulation, &[roles.leader, roles.third]);
        // No archive directory exists, so the offline tools need day 1 from the successor.
        assert_eq!(simulation.open_journals().unwrap().get_start_index(PARTITION), 0);
        simulation.run_for(5 * SECOND)?;

        for node in REPLICAS {
            let history = get_status(simulation, node).history;
            assert_eq!(
                (history.first_index, history.missing_entry_count, history.lost_entry_count),
                (1, 0, 0)
            );
        }
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn keeps_its_part_of_a_day_that_the_others_removed_without_a_boundary_while_it_was_down() {
    let violations = find_violations(0, set_retention, |simulation, roles| {
        send_traffic(simulation, 500)?;
        simulation.run_for(SECOND)?;
        let absence = create_kill(&[roles.third]);
        simulation.start_fault(&absence);
        trade_day(simulation, 1)?;
        send_traffic(simulation, 500)?;
        wait_for_days(simulation, &[roles.leader, roles.successor], 1)?;
        remove_day_locally(simulation, &[roles.leader, roles.successor]);
        simulation.end_fault(&absence);
        simulation.run_for(5 * SECOND)?;

        assert_eq!(get_status(simulation, roles.third).history.first_index, 1);
        // The boundary after day 1 ends the gap in its history.
        trade_day(simulation, 2)?;
        wait_for_removal(simulation, &REPLICAS)
    });
    assert_eq!(violations, Vec::<String>::new());
}

/// Runs `script` after the first day has closed, and has expired if `is_expired`.
fn run_after_first_day(is_expired: bool, script: impl Fn(&mut Simulation, Roles) -> Verdict) {
    let adjust_plan = |plan: &mut Plan| {
        let heal_delay = plan.control.heal_delay;
        super::readiness::set_slow_backfill(plan);
        plan.control.heal_delay = heal_delay;
        plan.replica.leader_return_delay = std::time::Duration::from_millis(100);
        plan.venue.session_heartbeat_interval = std::time::Duration::from_secs(10);
        (plan.has_archive_directory, plan.retention.retained_day_count) =
            (true, is_expired.then_some(0));
    };
    let violations = run_script(0, adjust_plan, |simulation, roles| {
        trade_day(simulation, 1)?;
        wait_for_days(simulation, &REPLICAS, 1)?;
        send_traffic(simulation, 100)?;
        assert_eq!(simulation.find_leader(PARTITION), Some(roles.leader));
        script(simulation, roles)
    });
    assert_eq!(violations, Vec::<String>::new());
}

/// Replaces the first member's connection with one that asks for the reports of the first day.
fn request_replay(simulation: &mut Simulation) -> Connection {
    request_replay_in_epoch(simulation, 1)
}

fn request_replay_in_epoch(simulation: &mut Simulation, epoch: u64) -> Connection {
    simulation.access_member(0, |member, context| member.disconnect(context));
    simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
    let position = PartitionPosition {
        partition: PARTITION,
        last_report_number: 1,
        is_urgent: true,
        generation_id: Default::default(),
    };
    Connection::log_in_with_positions(simulation, GATEWAY, epoch, vec![position])
}

/// Checks that the replay completes within 50 round trips, and whether it has the first day.
fn check_replay(
    simulation: &mut Simulation,
    mut connection: Connection,
    is_replay_expected: bool,
) -> Verdict {
    let mut messages = Vec::new();
    for _ in 0..50 {
        messages.extend(connection.receive_messages(simulation, ROUND_TRIP)?);
    }
    let (mut last_number, mut is_replayed) = (1, true);
    for message in &messages {
        match *message {
            ServerMessage::Report(report) => {
                last_number += 1;
                assert_eq!(report.number, last_number);
            }
            ServerMessage::ReportsExpired { last_report_number, .. } => {
                (last_number, is_replayed) = (last_report_number, false)
            }
            ServerMessage::ReplayComplete { last_report_number, .. } => {
                assert_eq!(last_number, last_report_number);
                assert_eq!(is_replayed, is_replay_expected, "whether the first day is replayed");
                return Ok(());
            }
            _ => {}
        }
    }
    Err(vec![format!("the replay is incomplete: {messages:?}")])
}

#[test]
fn replays_the_unexpired_reports_that_only_a_silent_replica_holds_once_it_answers() {
    for (seconds, is_disk_hung) in [(3, false), (5, false), (20, false), (5, true)] {
        run_after_first_day(false, |simulation, Roles { leader, successor, third, .. }| {
            // Afterwards the reports are not in its memory.
            run_fault(simulation, &create_kill(&[third]), ROUND_TRIP)?;
            simulation.wait_until_healthy()?;
            let fault = if is_disk_hung {
                Fault::HangDisk { node: third }
            } else {
                Fault::Pause { nodes: vec![third] }
            };
            simulation.start_fault(&fault);
            remove_day_locally(simulation, &[leader, successor]);

            let connection = request_replay(simulation);
            simulation.run_for(seconds * SECOND)?;
            assert!(is_disk_hung || get_retention_error(simulation, leader).is_some());
            simulation.end_fault(&fault);
            simulation.run_for(2 * SECOND)?;

            check_replay(simulation, connection, true)
        });
    }
}

#[test]
fn skips_the_reports_that_only_an_excused_replica_holds_until_it_returns() {
    run_after_first_day(false, |simulation, Roles { leader, successor, third, .. }| {
        let stop = super::administration::create_stop(&[third], None);
        simulation.start_fault(&stop);
        remove_day_locally(simulation, &[leader, successor]);
        super::administration::restart_nodes(simulation, &[leader, successor], None);
        simulation.run_for(2 * SECOND)?;
        let absent_nodes = [lotus_types::NodeId(third as u16)];
        for node in [leader, successor] {
            simulation.nodes[node].access_partition(simulation.now, PARTITION, |venue| {
                assert!(venue.resume_without(lotus_journal::GroupId(PARTITION.0), &absent_nodes));
            });
            simulation.nodes[node].access_venue(simulation.now, |venue| {
                venue.resume_without(lotus_transport::CONTROL_GROUP, &absent_nodes)
            });
        }
        simulation.run_for(3 * SECOND)?;

        let connection = request_replay(simulation);
        check_replay(simulation, connection, false)?;
        for node in [leader, successor] {
            run_fault(simulation, &create_kill(&[node]), ROUND_TRIP)?;
            simulation.run_for(3 * SECOND)?;
        }
        let connection = request_replay_in_epoch(simulation, 2);
        check_replay(simulation, connection, false)?;

        simulation.end_fault(&stop);
        simulation.run_for(5 * SECOND)?;
        assert!(list_files(simulation, leader, "excused-").is_empty());
        let connection = request_replay_in_epoch(simulation, 3);
        check_replay(simulation, connection, true)
    });
}

#[test]
fn expires_the_reports_that_every_replica_has_removed_without_a_boundary() {
    run_after_first_day(false, |simulation, _| {
        remove_day_locally(simulation, &REPLICAS);
        simulation.run_for(SECOND)?;

        let connection = request_replay(simulation);

        check_replay(simulation, connection, false)
    });
}

#[test]
fn delays_no_replay_of_expired_reports_for_a_crashed_replica() {
    for is_leader in [false, true] {
        run_after_first_day(true, |simulation, roles| {
            simulation.run_for(SECOND)?;
            let node = if is_leader { roles.leader } else { roles.third };
            simulation.start_fault(&create_kill(&[node]));
            simulation.run_for(SECOND)?;

            let connection = request_replay(simulation);

            check_replay(simulation, connection, false)
        });
    }
}

#[test]
fn delays_no_replay_for_a_replica_that_backfills_later_entries() {
    run_after_first_day(true, |simulation, roles| {
        simulation.set_trading(false);
        send_traffic(simulation, 10_000)?;
        let damage = Some(Damage::Wipe);
        let wipe = Fault::Stop { nodes: vec![roles.third], is_power_loss: true, damage };
        run_fault(simulation, &wipe, ROUND_TRIP)?;
        simulation.wait_until(5 * SECOND, |simulation| {
            let has_recovered = simulation.nodes[roles.third].has_recovered();
            has_recovered.then_some(()).ok_or("the third replica is recovering".into())
        })?;

        let messages = request_replay(simulation).receive_messages(simulation, 15 * ROUND_TRIP)?;

        let missing_entry_count = get_status(simulation, roles.third).history.missing_entry_count;
        assert!(missing_entry_count > 0, "the backfill has ended");
        let is_expiry = |message| matches!(message, ServerMessage::ReportsExpired { .. });
        assert!(messages.into_iter().any(is_expiry), "the replay has not started");
        Ok(())
    });
}

#[test]
fn reports_a_day_that_awaits_a_backfill_only_once_that_has_stalled() {
    let adjust_plan = |plan: &mut Plan| {
        super::readiness::set_slow_backfill(plan);
        plan.has_archive_directory = true;
    };
    let violations = run_script(0, adjust_plan, |simulation, Roles { third, .. }| {
        simulation.set_trading(false);
        let wipe =
            Fault::Stop { nodes: vec![third], is_power_loss: true, damage: Some(Damage::Wipe) };
        simulation.start_fault(&wipe);
        trade_day(simulation, 1)?;
        send_traffic(simulation, 10_000)?;
        simulation.end_fault(&wipe);
        simulation.wait_until(5 * SECOND, |simulation| {
            let has_recovered = simulation.nodes[third].has_recovered();
            has_recovered.then_some(()).ok_or("the third replica is recovering".into())
        })?;
        let reserve_size = simulation.plan.store.disk_reserve_size;
        simulation.nodes[third].set_free_bytes(Some(reserve_size / 2));

        simulation.run_for(10 * SECOND)?;
        assert_eq!(get_retention_error(simulation, third), None);
        simulation.run_for(30 * SECOND)?;
        assert!(get_retention_error(simulation, third).is_some());

        simulation.nodes[third].set_free_bytes(None);
        wait_for_days(simulation, &[third], 1)?;
        assert_eq!(get_retention_error(simulation, third), None);
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn reports_an_archive_directory_that_hangs_until_it_responds() {
    let violations = find_violations(0, set_retention, |simulation, Roles { third, .. }| {
        let queue = lotus_runtime::JobQueue::Export;
        simulation.nodes[third].occupy_job_queue(queue, simulation.now, 33 * SECOND);
        trade_day(simulation, 1)?;

        for (seconds, is_reported) in [(28, false), (4, true), (2, false)] {
            simulation.run_for(seconds * SECOND)?;
            let status = simulation.nodes[third].get_status().unwrap().partitions.remove(0);
            assert_eq!(status.retention.error.is_some(), is_reported);
        }
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

/// Retention removes that entry's output together with its day.
#[test]
fn sequences_no_command_behind_the_end_of_a_day_in_its_entry() {
    run_scenario(|simulation, Roles { leader, .. }| {
        let old_index = get_status(simulation, leader).last_index;

        simulation.nodes[leader].access_partition(simulation.now, PARTITION, |venue| {
            let command = Command::Market(MarketCommand::FinishDay);
            venue.find_partition(PARTITION).unwrap().propose_commands(|_, _| [command])
        });

        assert_eq!(get_status(simulation, leader).last_index, old_index + 1);
        Ok(())
    });
}

#[test]
fn frees_a_full_disk_that_cannot_store_the_boundary_only_once_that_has_committed() {
    for retained_day_count in [None, Some(1), Some(0)] {
        let adjust_plan = |plan: &mut Plan| {
            set_retention(plan);
            plan.retention.retained_day_count = retained_day_count;
        };
        let violations = find_violations(0, adjust_plan, |simulation, roles| {
            // The day's removal must free an eighth of `disk_reserve_size` and more.
            send_traffic(simulation, 6000)?;
            simulation.run_for(SECOND)?;
            let reserve_size = simulation.plan.store.disk_reserve_size;
            simulation.nodes[roles.third].set_free_bytes(Some(reserve_size / 8));
            simulation.run_for(SECOND)?;

            trade_day(simulation, 1)?;
            wait_for_days(simulation, &[roles.leader, roles.successor], 1)?;
            simulation.run_for(3 * SECOND)?;

            let status = get_status(simulation, roles.third);
            assert_eq!(status.history.first_index > 1, retained_day_count == Some(0));
            assert_eq!(
                status.readiness == lotus_replication::Readiness::Stalled,
                retained_day_count != Some(0)
            );
            simulation.nodes[roles.third].set_free_bytes(None);
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "{retained_day_count:?}");
    }
}

/// That is the state after a crash during the replacement of the snapshot.
#[test]
fn fetches_its_only_snapshot_onto_a_full_disk() {
    for reserve_divisor in [2, 8] {
        run_after_first_day(true, |simulation, Roles { third, .. }| {
            simulation.run_for(SECOND)?;
            simulation.nodes[third].access_partition(simulation.now, PARTITION, |venue| {
                let archive = venue.find_partition(PARTITION).unwrap().group.get_archive();
                assert!(archive.get_coverage().first_index > 1);
                let free_snapshot = |index| archive.remove_snapshot(index).unwrap();
                archive.list_snapshots().into_iter().for_each(free_snapshot);
            });
            let free_bytes = simulation.plan.store.disk_reserve_size / reserve_divisor;
            simulation.nodes[third].set_free_bytes(Some(free_bytes));

            run_fault(simulation, &create_kill(&[third]), ROUND_TRIP)?;
            simulation.run_for(5 * SECOND)?;

            let status = simulation.nodes[third].get_status().unwrap().partitions.remove(0);
            assert!(status.phase.is_running(), "{status:?}");
            simulation.nodes[third].set_free_bytes(None);
            Ok(())
        });
    }
}

#[test]
fn expires_no_day_until_a_second_replica_has_archived_it() {
    let violations = find_violations(0, set_retention, |simulation, roles| {
        for node in [roles.successor, roles.third] {
            simulation.nodes[node].occupy_job_queue(
                lotus_runtime::JobQueue::Export,
                simulation.now,
                10 * SECOND,
            );
        }
        // The first day must exceed one file.
        send_traffic(simulation, 500)?;
        (1..=2).try_for_each(|day_number| trade_day(simulation, day_number))?;
        simulation.run_for(5 * SECOND)?;

        assert_eq!(get_status(simulation, roles.leader).history.first_index, 1);
        wait_for_removal(simulation, &REPLICAS)
    });
    assert_eq!(violations, Vec::<String>::new());
}

/// Ends `part_count` small parts of the journal, and waits for the copy of each.
fn cut_small_parts(simulation: &mut Simulation, part_count: u32) -> Verdict {
    (0..part_count).try_for_each(|cut_count| {
        send_traffic(simulation, 10)?;
        execute_request(simulation, MarketRequest::CutJournal { cut_count })?;
        wait_for_days(simulation, &REPLICAS, cut_count as usize + 1)
    })
}

#[test]
fn copies_a_closed_part_as_soon_behind_many_earlier_ones() {
    let adjust_plan = |plan: &mut Plan| plan.has_archive_directory = true;
    let violations = find_violations(0, adjust_plan, |simulation, _| {
        cut_small_parts(simulation, 40)?;
        let start_time = simulation.now;

        execute_request(simulation, MarketRequest::CutJournal { cut_count: 40 })?;
        wait_for_days(simulation, &REPLICAS, 41)?;

        let duration = simulation.now - start_time;
        assert!(duration < 2 * SECOND, "the copy took {duration:?}");
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn removes_the_oldest_day_before_it_has_read_back_the_later_ones() {
    let adjust_plan = |plan: &mut Plan| {
        plan.has_archive_directory = true;
        let (market, protection) = (plan.market.clone(), plan.protection);
        plan.edited_rules = lotus_options::VenueRules { market, protection, ..Default::default() };
        plan.edited_rules.retention.retained_day_count = Some(0);
    };
    let violations = find_violations(0, adjust_plan, |simulation, Roles { leader, .. }| {
        cut_small_parts(simulation, 30)?;
        let last_index = get_status(simulation, leader).commit_index;

        edit_settings(simulation, leader)?;
        simulation.run_for(SECOND)?;

        let first_index = get_status(simulation, leader).history.first_index;
        assert!(first_index > 1, "first_index is {first_index} of {last_index}");
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

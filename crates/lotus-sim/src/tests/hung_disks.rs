//! A leader's hung or slow disk blocks neither replays nor healing.

use super::administration::run_cluster;
use super::logins::Connection;
use super::scenarios::*;
use crate::fault::Fault;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_protocol::{PartitionPosition, ServerMessage};
use lotus_runtime::JobQueue;
use lotus_transport::GroupId;
use lotus_types::Side;

fn adjust_plan(plan: &mut Plan) {
    plan.set_typical_timing(MILLISECOND);
    plan.venue.session_heartbeat_interval = std::time::Duration::from_secs(10);
    plan.venue.ring_capacity = 16;
}

#[test]
fn hands_over_after_a_single_commit_without_its_disk() {
    let violations = run_script(0, adjust_plan, |simulation, Roles { leader, successor, .. }| {
        simulation.run_for(SECOND)?;
        simulation.start_fault(&Fault::HangDisk { node: leader });

        send_action(simulation, create_order(1, Side::Buy, 10))?;
        simulation.run_for(SECOND)?;

        assert_eq!(simulation.find_leader(PARTITION), Some(successor));
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}

#[test]
fn completes_a_replay_during_which_the_disk_of_the_leader_hangs() {
    let violations = run_script(0, adjust_plan, |simulation, Roles { leader, .. }| {
        simulation.run_for(SECOND)?;
        send_traffic(simulation, 200)?;
        simulation.run_for(SECOND)?;
        simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
        let now = simulation.now;
        // A standby would otherwise answer before the disk hangs.
        for node in REPLICAS {
            simulation.nodes[node].occupy_job_queue(JobQueue::Query, now, 2 * SECOND);
        }
        let positions = vec![PartitionPosition {
            partition: PARTITION,
            last_report_number: 1,
            is_urgent: true,
            generation_id: Default::default(),
        }];
        let mut connection = Connection::log_in_with_positions(simulation, GATEWAY, 1, positions);
        let is_end = |message: &_| matches!(message, ServerMessage::ReplayComplete { .. });
        assert!(!connection.receive_messages(simulation, 1500 * MILLISECOND)?.iter().any(is_end));
        assert_eq!(simulation.find_leader(PARTITION), Some(leader));

        simulation.start_fault(&Fault::HangDisk { node: leader });

        assert!(connection.receive_messages(simulation, 1500 * MILLISECOND)?.iter().any(is_end));
        assert_ne!(simulation.find_leader(PARTITION), Some(leader));
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}

/// Replays four chunks to a session, which must end within 3 s and without an election.
fn check_replay(simulation: &mut Simulation, leader: usize) -> Verdict {
    replay_reports(simulation, leader, 4 * 128, 3 * SECOND)
}

/// Replays a session's last `report_count` reports, which must end within `timeout`.
fn replay_reports(
    simulation: &mut Simulation,
    leader: usize,
    report_count: u64,
    timeout: u64,
) -> Verdict {
    simulation.run_for(SECOND)?;
    simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
    let last_report_number =
        simulation.members[0].reports.last().unwrap().number.saturating_sub(report_count);
    let term = get_status(simulation, leader).term;
    let position = PartitionPosition {
        partition: PARTITION,
        last_report_number,
        is_urgent: true,
        generation_id: Default::default(),
    };
    let mut connection = Connection::log_in_with_positions(simulation, GATEWAY, 1, vec![position]);

    let mut messages = Vec::new();
    for _ in 0..timeout / (10 * MILLISECOND) {
        messages.extend(connection.receive_messages(simulation, 10 * MILLISECOND)?);
    }

    assert!(
        messages.iter().any(|message| matches!(message, ServerMessage::ReplayComplete { .. })),
        "the replay is incomplete after {} messages",
        messages.len()
    );
    assert_eq!(simulation.find_leader(PARTITION), Some(leader));
    assert_eq!(get_status(simulation, leader).term, term);
    Ok(())
}

#[test]
fn replays_from_a_standby_while_the_scan_of_the_leader_is_overdue() {
    let violations = run_script(0, adjust_plan, |simulation, Roles { leader, .. }| {
        simulation.run_for(SECOND)?;
        send_traffic(simulation, 800)?;
        simulation.nodes[leader].occupy_job_queue(JobQueue::Query, simulation.now, 5 * SECOND);
        check_replay(simulation, leader)
    });
    assert_eq!(violations, [""; 0]);
}

#[test]
fn replays_the_whole_history_from_a_standby_while_the_scan_of_the_leader_is_blocked() {
    let violations = run_script(0, adjust_plan, |simulation, Roles { leader, .. }| {
        simulation.run_for(SECOND)?;
        send_traffic(simulation, 800)?;
        simulation.nodes[leader].occupy_job_queue(JobQueue::Query, simulation.now, 7 * SECOND);
        replay_reports(simulation, leader, u64::MAX, 5 * SECOND)
    });
    assert_eq!(violations, [""; 0]);
}

#[test]
fn replays_from_a_standby_while_a_step_of_the_leader_is_moderately_slow() {
    let violations = run_script(0, adjust_plan, |simulation, Roles { leader, .. }| {
        simulation.run_for(SECOND)?;
        send_traffic(simulation, 800)?;
        simulation.nodes[leader].occupy_job_queue(
            JobQueue::Query,
            simulation.now,
            2800 * MILLISECOND,
        );
        replay_reports(simulation, leader, 4 * 128, SECOND)
    });
    assert_eq!(violations, [""; 0]);
}

#[test]
fn replays_from_a_standby_while_the_archive_of_the_leader_lags() {
    [4 * 128, u64::MAX].into_iter().for_each(check_replay_with_lagging_archive);
}

fn check_replay_with_lagging_archive(report_count: u64) {
    let allow_backlog = |plan: &mut Plan| {
        adjust_plan(plan);
        plan.replica.max_backlog_bytes = 64 << 20;
    };
    let violations = run_script(0, allow_backlog, |simulation, Roles { leader, .. }| {
        simulation.run_for(SECOND)?;
        let end_time = simulation.now + 30 * SECOND;
        simulation.nodes[leader].occupy_job_queue(JobQueue::Write, simulation.now, 30 * SECOND);
        // Exceeds `MAX_TAIL_LENGTH`.
        let last_index = get_status(simulation, leader).commit_index + (1 << 14);
        while get_status(simulation, leader).commit_index <= last_index {
            let load = Fault::Overload { member: 0, request_count: 1 };
            run_fault(simulation, &load, MILLISECOND / 2)?;
            assert!(simulation.now + 4 * SECOND < end_time);
        }
        replay_reports(simulation, leader, report_count, 3 * SECOND)?;
        simulation.run_for(end_time - simulation.now)
    });
    assert_eq!(violations, [""; 0]);
}

#[test]
fn plans_a_repair_while_a_file_job_of_the_control_leader_hangs() {
    let shorten_delay =
        |plan: &mut Plan| plan.control.heal_delay = std::time::Duration::from_secs(1);
    run_cluster((6, 1), shorten_delay, |simulation| {
        simulation.set_trading(false);
        let voter = simulation.layout.placement.get_voters(GroupId(0))[0];
        for node in &mut simulation.nodes {
            node.occupy_job_queue(JobQueue::Bulk, simulation.now, 5 * SECOND);
        }
        let stop = super::administration::create_stop(&[voter.get_index()], None);

        run_fault(simulation, &stop, 4 * SECOND)?;

        assert!(simulation.refresh_layout().version > 0);
        simulation.run_for(SECOND)
    });
}

#[test]
fn keeps_an_idle_partition_trading_while_its_preferred_leader_has_a_slow_disk() {
    let violations = run_script(0, adjust_plan, |simulation, Roles { leader, .. }| {
        simulation.run_for(SECOND)?;
        simulation.start_fault(&Fault::SlowDisk { node: leader, delay: 700 * MILLISECOND });
        send_action_and_wait(simulation, create_order(1, Side::Buy, 10), 2 * SECOND)?;

        let mut outage_count = 0;
        for _ in 0..300 {
            simulation.run_for(100 * MILLISECOND)?;
            outage_count += usize::from(!is_trading(simulation, PARTITION));
        }

        assert!(outage_count <= 1, "{outage_count} samples have no leader");
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}

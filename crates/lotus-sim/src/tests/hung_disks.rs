//! The leader of a quiet partition hands over when its disk hangs.

use super::logins::Connection;
use super::scenarios::*;
use crate::fault::Fault;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use lotus_protocol::{PartitionPosition, ServerMessage};
use lotus_runtime::JobQueue;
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
        simulation.nodes[leader].occupy_job_queue(JobQueue::Query, now, 2 * SECOND);
        let positions = vec![PartitionPosition {
            partition: PARTITION,
            last_report_number: 1,
            is_urgent: true,
        }];
        let mut connection = Connection::log_in_with_positions(simulation, GATEWAY, 1, positions);
        let is_end = |message: &_| matches!(message, ServerMessage::ReplayComplete { .. });
        assert!(!connection.receive_messages(simulation, 1500 * MILLISECOND)?.iter().any(is_end));
        assert_eq!(simulation.find_leader(PARTITION), Some(leader));

        simulation.start_fault(&Fault::HangDisk { node: leader });

        assert!(connection.receive_messages(simulation, 1500 * MILLISECOND)?.iter().any(is_end));
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}

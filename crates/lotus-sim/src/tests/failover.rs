//! A leader fails or stops serving: the length of the outage, and the requests in flight.

use super::handover::set_typical_timing;
use super::scenarios::*;
use crate::clock::WALL_TIME_ORIGIN;
use crate::fault::{Fault, list_links, list_two_way_links};
use crate::network::HostIndex;
use crate::plan::Plan;
use crate::random::{MICROSECOND, MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_types::{Action, ReportKind, Side};

const REPLICA_FAULTS: [fn(HostIndex) -> Fault; 6] = [
    |node| create_kill(&[node]),
    |node| Fault::Stop { nodes: vec![node], is_power_loss: true, damage: None },
    |node| Fault::Pause { nodes: vec![node] },
    |node| Fault::Cut { links: list_two_way_links(&[node], &[0, 1, 2, GATEWAY]) },
    |node| Fault::Cut { links: list_two_way_links(&[node], &REPLICAS) },
    |node| Fault::SlowDisk { node, delay: 2 * SECOND },
];

fn run_with_defaults(script: impl Fn(&mut Simulation, Roles) -> Verdict) {
    for seed in 0..4 {
        assert_eq!(find_violations(seed, set_typical_timing, &script), [""; 0], "seed {seed}");
    }
}

fn make_links_busy(simulation: &mut Simulation) -> Verdict {
    for _ in 0..200 {
        simulation.send_probe(PARTITION);
        simulation.run_for(MILLISECOND / 2)?;
    }
    simulation.poll_until(ROUND_TRIP, MILLISECOND / 10, |simulation| {
        let is_idle = simulation.members[simulation.plan.member_count].is_idle();
        is_idle.then_some(()).ok_or("a probe is unanswered".to_owned())
    })
}

/// Sends `action`, and returns when it is synced but before `order_deadline` has passed.
fn start_action(simulation: &mut Simulation, action: Action) -> Verdict {
    send_action_and_wait(simulation, action, 3 * MILLISECOND)
}

/// Requires a successor of `leader` within [`ROUND_TRIP`], a third of `failure_timeout`.
fn wait_for_fast_failover(simulation: &mut Simulation, leader: HostIndex) -> Verdict {
    simulation.poll_until(ROUND_TRIP, MILLISECOND, |simulation| {
        let successor = simulation.find_leader(PARTITION).filter(|&node| node != leader);
        successor.map(drop).ok_or(format!("node {leader} still leads"))
    })
}

#[test]
fn accepts_orders_within_a_second_of_each_fault_of_the_leader() {
    let mut violations = Vec::new();
    for (seed, create_fault) in (0..).zip(REPLICA_FAULTS.repeat(2)) {
        for prepare_links in [wait_for_quiet_links, make_links_busy] {
            violations.extend(find_violations(seed, set_typical_timing, |simulation, roles| {
                prepare_links(simulation)?;
                let fault = create_fault(roles.leader);
                simulation.check_failover(&fault)?;
                simulation.end_fault(&fault);
                Ok(())
            }));
        }
    }
    assert_eq!(violations, [""; 0]);
}

#[test]
fn accepts_orders_within_a_second_of_each_fault_of_a_standby() {
    let mut violations = Vec::new();
    for (seed, create_fault) in (0..).zip(REPLICA_FAULTS) {
        violations.extend(find_violations(seed, set_typical_timing, |simulation, roles| {
            make_links_busy(simulation)?;
            let fault = create_fault(roles.successor);
            simulation.check_failover(&fault)?;
            simulation.end_fault(&fault);
            Ok(())
        }));
    }
    assert_eq!(violations, [""; 0]);
}

#[test]
fn discards_the_different_entry_of_a_leader_after_a_fast_failover() {
    for is_restarted in [false, true] {
        run_with_defaults(|simulation, Roles { leader, successor, third }| {
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            make_links_busy(simulation)?;
            let cut = Fault::Cut { links: list_two_way_links(&[leader], &[successor, third]) };
            simulation.start_fault(&cut);
            start_action(simulation, create_order(2, Side::Sell, 10))?;
            let conflict_index = get_status(simulation, leader).durable_index;
            assert!(get_status(simulation, successor).last_index < conflict_index);

            wait_for_fast_failover(simulation, leader)?;
            simulation.run_for(ROUND_TRIP)?;
            assert!(get_status(simulation, successor).commit_index >= conflict_index);
            if is_restarted {
                run_fault(simulation, &create_kill(&[leader]), ROUND_TRIP)?;
            }
            simulation.end_fault(&cut);
            simulation.wait_until_healthy()?;
            assert_eq!(list_filled_makers(simulation), [0; 0]);
            send_action(simulation, create_order(3, Side::Sell, 10))?;
            assert_eq!(list_filled_makers(simulation), [1]);
            Ok(())
        });
    }
}

#[test]
fn applies_the_stored_entries_of_a_standby_after_a_fast_failover() {
    run_with_defaults(|simulation, Roles { leader, successor, third }| {
        make_links_busy(simulation)?;
        let cut = Fault::Cut { links: list_links(&[successor, third], &[leader]) };
        simulation.start_fault(&cut);
        start_action(simulation, create_order(1, Side::Buy, 10))?;
        let status = get_status(simulation, successor);
        assert!(status.applied_index < status.durable_index, "{status:?}");
        assert_eq!(list_reports(simulation), []);

        // The standbys replace only a leader that is silent.
        let pause = Fault::Pause { nodes: vec![leader] };
        simulation.start_fault(&pause);
        wait_for_fast_failover(simulation, leader)?;
        simulation.run_for(ROUND_TRIP)?;
        send_action(simulation, create_order(2, Side::Sell, 10))?;
        assert_eq!(list_filled_makers(simulation), [1]);
        [cut, pause].iter().for_each(|fault| simulation.end_fault(fault));
        Ok(())
    });
}

#[test]
fn sequences_no_late_order_of_a_paused_leader_after_a_fast_failover() {
    run_with_defaults(|simulation, Roles { leader, .. }| {
        make_links_busy(simulation)?;
        let pause = Fault::Pause { nodes: vec![leader] };
        simulation.start_fault(&pause);
        // The first orders expire before the failover, and the gateway resends the last ones.
        let start_time = simulation.now;
        for order_id in 1..=10 {
            send_action_and_wait(simulation, create_order(order_id, Side::Buy, 10), MILLISECOND)?;
        }

        wait_for_fast_failover(simulation, leader)?;
        simulation.end_fault(&pause);
        simulation.run_for(SECOND)?;

        let Plan { venue, network, member_count, .. } = &simulation.plan;
        let max_age = venue.order_deadline.as_nanos() as u64 + network.latency + network.jitter;
        for report in &simulation.members[*member_count].reports {
            if let ReportKind::Accepted { order_id, .. } = report.kind
                && !report.symbol.is_reserved()
            {
                let send_time = WALL_TIME_ORIGIN + start_time + (order_id.0 - 1) * MILLISECOND;
                assert!(
                    report.timestamp.0 <= send_time + max_age,
                    "sequenced after its expiry: {report:?}"
                );
            }
        }
        assert!((1..10).contains(&list_reports(simulation).len()));
        Ok(())
    });
}

/// Such orders may follow a dropped fence, and would take effect in the epoch of the next one.
#[test]
fn sequences_no_order_that_was_queued_before_the_leader_stopped_serving() {
    const COMMIT_WINDOW: u32 = 32;
    // One window exceeds `max_backlog_bytes`, so the leader stops serving until it commits.
    let adjust_plan = |plan: &mut Plan| {
        plan.set_typical_timing(100 * MICROSECOND);
        (plan.max_job_latency, plan.network.split_percent) = (100 * MICROSECOND, 0);
        (plan.replica.max_backlog_bytes, plan.replica.archive_batch_bytes) = (450, 32);
        plan.venue.commit_window = COMMIT_WINDOW;
        plan.venue.order_deadline = std::time::Duration::from_millis(500);
    };
    let script = |simulation: &mut Simulation, Roles { leader, .. }| {
        simulation.run_for(SECOND)?;
        // The leader then serves again before it has emptied its mailbox.
        let slow_processor = Fault::SlowProcessor { node: leader, cost: 300 * MICROSECOND };
        simulation.start_fault(&slow_processor);
        let symbol = simulation.plan.instruments[0].symbol;
        simulation.access_member(simulation.plan.member_count, |member, context| {
            for order_id in 1..=1500 {
                member.send_request(symbol, create_order(order_id, Side::Buy, 10), context);
            }
        });
        run_fault(simulation, &Fault::Pause { nodes: vec![leader] }, 10 * MILLISECOND)?;
        // The gateway neither fences nor resends before `order_deadline` has passed.
        run_fault(simulation, &Fault::Pause { nodes: vec![GATEWAY] }, SECOND)?;
        simulation.end_fault(&slow_processor);
        simulation.run_for(SECOND)?;

        assert_eq!(list_reports(simulation).len(), COMMIT_WINDOW as usize, "accepted order count");
        Ok(())
    };
    for seed in 0..4 {
        assert_eq!(find_violations(seed, adjust_plan, script), [""; 0], "seed {seed}");
    }
}

//! Failures that have broken real venues and consensus libraries.
//!
//! Each script asserts that it has reached the dangerous state, and the usual checks follow it.

use crate::fault::{Fault, list_links, list_two_way_links};
use crate::network::HostIndex;
use crate::plan::{NodePlan, Plan};
use crate::random::{MILLISECOND, SECOND};
use crate::runner::run_simulation;
use crate::simulation::{Simulation, Verdict};
use lotus_client::Start;
use lotus_journal::{Durability, GroupId};
use lotus_options::VenueOptions;
use lotus_partition::PartitionPhase;
use lotus_replication::GroupStatus;
use lotus_types::{
    Action, Liquidity, OrderId, OrderOptions, PartitionId, Price, Quantity, RejectReason,
    ReportKind, Side, Symbol, TimeInForce,
};

pub(super) const PARTITION: PartitionId = PartitionId(0);
pub(super) const REPLICAS: [HostIndex; 3] = [0, 1, 2];
pub(super) const GATEWAY: HostIndex = 3;
/// Long enough for a request to be replicated and answered, and too short for a suspicion.
pub(super) const ROUND_TRIP: u64 = 20 * MILLISECOND;

/// The replicas in order of preference, which is also their roles when a script starts.
#[derive(Clone, Copy)]
pub(super) struct Roles {
    pub leader: HostIndex,
    pub successor: HostIndex,
    pub third: HostIndex,
}

/// Like [`run_script`], and then checks the history.
pub(super) fn find_violations(
    seed: u64,
    adjust_plan: impl FnOnce(&mut Plan),
    script: impl FnOnce(&mut Simulation, Roles) -> Verdict,
) -> Vec<String> {
    run_script(seed, adjust_plan, |simulation, roles| {
        script(simulation, roles)?;
        simulation.check_history()
    })
}

/// Runs `script` on a healthy cluster with one partition, three replicas and a separate gateway,
/// whose other parameters come from `seed` and `adjust_plan`. Returns the violations.
pub(super) fn run_script(
    seed: u64,
    adjust_plan: impl FnOnce(&mut Plan),
    script: impl FnOnce(&mut Simulation, Roles) -> Verdict,
) -> Vec<String> {
    let set_topology = |plan: &mut Plan| {
        let create_node = |index| NodePlan {
            zone: index,
            is_matching: index < 3,
            is_gateway: index == 3,
            drift_ppm: 0,
        };
        plan.nodes = (0..4).map(create_node).collect();
        (plan.partition_count, plan.probe_symbols) = (1, Symbol::list_probes(1));
        plan.store.durability = Durability::Synced;
        let VenueOptions { order_deadline, cancel_deadline, .. } = VenueOptions::default();
        (plan.venue.order_deadline, plan.venue.cancel_deadline) = (order_deadline, cancel_deadline);
        adjust_plan(plan);
    };
    let result = run_simulation(seed, set_topology, |simulation, _| {
        simulation.wait_until_healthy()?;
        simulation.run_for(ROUND_TRIP)?;
        let leader = simulation.find_leader(PARTITION).expect("a healthy group has a leader");
        let mut standbys = get_status(simulation, leader).voters;
        standbys.retain(|node| node.get_index() != leader);
        let [successor, third] = [0, 1].map(|index| standbys[index].get_index());
        script(simulation, Roles { leader, successor, third })
    });
    result.violations
}

/// Asserts that `script` causes no violation with the sizes and timings of several seeds.
pub(super) fn run_scenario(script: impl Fn(&mut Simulation, Roles) -> Verdict) {
    for seed in 0..4 {
        assert_eq!(find_violations(seed, |_| {}, &script), Vec::<String>::new(), "seed {seed}");
    }
}

pub(super) fn get_status(simulation: &Simulation, node: HostIndex) -> GroupStatus {
    simulation.nodes[node].get_group_status(PARTITION).expect("the replica is running")
}

/// Sends `action` for the first instrument, from the member that has no random traffic.
pub(super) fn send_action(simulation: &mut Simulation, action: Action) -> Verdict {
    send_action_and_wait(simulation, action, ROUND_TRIP)
}

pub(super) fn send_action_and_wait(
    simulation: &mut Simulation,
    action: Action,
    duration: u64,
) -> Verdict {
    let symbol = simulation.plan.instruments[0].symbol;
    simulation.access_member(simulation.plan.member_count, |member, context| {
        member.send_request(symbol, action, context);
    });
    simulation.run_for(duration)
}

/// Returns an order at a price that random traffic never reaches with a limit.
pub(super) fn create_order(order_id: u64, side: Side, quantity: u64) -> Action {
    let (order_id, price, quantity) = (OrderId(order_id), Some(Price(50)), Quantity(quantity));
    Action::New {
        order_id,
        side,
        price,
        quantity,
        time_in_force: TimeInForce::Day,
        options: OrderOptions::NONE,
    }
}

/// Returns the reports that result from [`send_action`].
pub(super) fn list_reports(simulation: &Simulation) -> Vec<ReportKind> {
    let reports = simulation.members[simulation.plan.member_count].reports.iter();
    reports.filter(|report| !report.symbol.is_reserved()).map(|report| report.kind).collect()
}

pub(super) fn list_filled_makers(simulation: &Simulation) -> Vec<u64> {
    let get_maker = |report| match report {
        ReportKind::Executed { order_id, liquidity: Liquidity::Maker, .. } => Some(order_id.0),
        _ => None,
    };
    list_reports(simulation).into_iter().filter_map(get_maker).collect()
}

pub(super) fn create_kill(nodes: &[HostIndex]) -> Fault {
    Fault::Stop { nodes: nodes.to_vec(), is_power_loss: false, damage: None }
}

/// Cuts the leader of `partition` and one standby off from all other nodes.
pub(super) fn create_cut_around_quorum(simulation: &Simulation, partition: PartitionId) -> Fault {
    let leader = simulation.find_leader(partition).expect("the partition has a leader");
    let voters = simulation.layout.placement.get_voters(lotus_transport::GroupId(partition.0));
    let standby = voters.iter().map(|voter| voter.get_index()).find(|&node| node != leader);
    let side = [leader, standby.expect("the partition has a standby")];
    let others = Vec::from_iter((0..simulation.nodes.len()).filter(|it| !side.contains(it)));
    Fault::Cut { links: crate::fault::list_two_way_links(&side, &others) }
}

/// Returns whether a replica of `partition` accepts orders.
pub(super) fn is_trading(simulation: &Simulation, partition: PartitionId) -> bool {
    let statuses = simulation.nodes.iter().filter_map(|node| node.get_status());
    statuses
        .flat_map(|status| status.partitions)
        .any(|status| status.partition == partition && status.phase == PartitionPhase::Trading)
}

/// Waits until the traffic of the start no longer keeps the links busy. On a busy link a silent
/// leader is replaced within [`ROUND_TRIP`].
pub(super) fn wait_for_quiet_links(simulation: &mut Simulation) -> Verdict {
    simulation.run_for(200 * MILLISECOND)
}

/// Starts `fault` and ends it after `duration`.
pub(super) fn run_fault(simulation: &mut Simulation, fault: &Fault, duration: u64) -> Verdict {
    simulation.start_fault(fault);
    simulation.run_for(duration)?;
    simulation.end_fault(fault);
    Ok(())
}

pub(super) fn send_traffic(simulation: &mut Simulation, request_count: u64) -> Verdict {
    (0..request_count / 50).try_for_each(|_| {
        run_fault(simulation, &Fault::Overload { member: 0, request_count: 50 }, 5 * MILLISECOND)
    })
}

#[test]
fn publishes_no_fill_that_only_a_restarted_follower_holds() {
    run_scenario(|simulation, Roles { leader, successor, third }| {
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        let cut = Fault::Cut { links: list_two_way_links(&[leader], &[successor]) };
        let hang = Fault::HangDisk { node: leader };
        simulation.start_fault(&cut);
        simulation.start_fault(&hang);
        send_action(simulation, create_order(2, Side::Sell, 10))?;
        let fill_index = get_status(simulation, third).durable_index;
        assert!(get_status(simulation, leader).commit_index < fill_index);

        let power_loss = Fault::Stop { nodes: vec![leader], is_power_loss: true, damage: None };
        simulation.start_fault(&power_loss);
        let reboot = Fault::Stop { nodes: vec![third], is_power_loss: true, damage: None };
        run_fault(simulation, &reboot, ROUND_TRIP)?;
        simulation.run_for(SECOND)?;
        assert_eq!(get_status(simulation, third).durable_index, fill_index);
        assert!(get_status(simulation, third).applied_index < fill_index);
        assert_eq!(list_filled_makers(simulation), [0; 0]);

        [cut, hang, power_loss].iter().for_each(|fault| simulation.end_fault(fault));
        simulation.wait_until_healthy()?;
        send_action(simulation, create_order(3, Side::Sell, 10))?;
        assert_eq!(list_filled_makers(simulation), [1]);
        Ok(())
    });
}

#[test]
fn discards_the_different_entry_of_a_returning_leader() {
    run_scenario(|simulation, Roles { leader, successor, third }| {
        wait_for_quiet_links(simulation)?;
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        let cut = Fault::Cut { links: list_two_way_links(&[leader], &[successor, third]) };
        simulation.start_fault(&cut);
        send_action(simulation, create_order(2, Side::Sell, 10))?;
        let conflict_index = get_status(simulation, leader).durable_index;
        assert!(get_status(simulation, successor).last_index < conflict_index);

        let kill = create_kill(&[leader]);
        simulation.check_failover(&kill)?;
        assert!(get_status(simulation, successor).commit_index >= conflict_index);
        simulation.end_fault(&cut);
        simulation.end_fault(&kill);
        simulation.wait_until_healthy()?;
        assert_eq!(list_filled_makers(simulation), [0; 0]);
        Ok(())
    });
}

#[test]
fn applies_the_stored_entries_of_a_promoted_standby() {
    run_scenario(|simulation, Roles { leader, successor, third }| {
        wait_for_quiet_links(simulation)?;
        let cut = Fault::Cut { links: list_links(&[successor, third], &[leader]) };
        simulation.start_fault(&cut);
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        let status = get_status(simulation, successor);
        assert!(status.applied_index < status.durable_index, "{status:?}");
        assert_eq!(list_reports(simulation), []);

        let kill = create_kill(&[leader]);
        simulation.check_failover(&kill)?;
        send_action(simulation, create_order(2, Side::Sell, 10))?;
        assert_eq!(list_filled_makers(simulation), [1]);
        simulation.end_fault(&cut);
        simulation.end_fault(&kill);
        Ok(())
    });
}

#[test]
fn keeps_its_leader_during_long_replays() {
    run_scenario(|simulation, Roles { leader, successor, .. }| {
        send_traffic(simulation, 3000)?;
        let term = get_status(simulation, leader).term;
        // Each job now takes longer than the failure timeout.
        let slow_jobs = REPLICAS.map(|node| Fault::SlowJobs { node, delay: 200 * MILLISECOND });
        slow_jobs.iter().for_each(|fault| simulation.start_fault(fault));
        simulation.access_subscriber(0, |subscriber, context| {
            subscriber.subscribe(PARTITION, Start::Number(1), context);
        });
        run_fault(simulation, &create_kill(&[successor]), ROUND_TRIP)?;
        simulation.wait_until_healthy()?;
        assert_eq!(get_status(simulation, leader).term, term);
        assert!(simulation.subscribers[0].get_next_number(PARTITION) > Some(1));
        slow_jobs.iter().for_each(|fault| simulation.end_fault(fault));
        Ok(())
    });
}

#[test]
fn keeps_queue_priority_in_snapshots_that_are_identical_across_replicas() {
    run_scenario(|simulation, _| {
        for order_id in [3, 1, 2] {
            send_action(simulation, create_order(order_id, Side::Buy, 20))?;
        }
        // Order 1 shrinks and keeps its position as 4. Order 3 grows and goes last as 5.
        for (order_id, new_order_id, quantity) in [(1, 4, 10), (3, 5, 30)] {
            let (order_id, new_order_id) = (OrderId(order_id), OrderId(new_order_id));
            let (side, price, quantity) = (Side::Buy, Price(50), Quantity(quantity));
            send_action(
                simulation,
                Action::Replace { order_id, new_order_id, side, price, quantity },
            )?;
        }
        let order_index = get_status(simulation, 0).last_index;
        simulation.wait_until(60 * SECOND, |simulation| {
            (0..20).for_each(|_| simulation.send_probe(PARTITION));
            let has_snapshot = |node| {
                let archive =
                    simulation.read_store(node).unwrap().get_archive(GroupId(PARTITION.0));
                archive.list_snapshots().iter().any(|index| *index > order_index)
            };
            REPLICAS.into_iter().all(has_snapshot).then_some(()).ok_or("no snapshot".to_owned())
        })?;

        // The replicas restart from their snapshots, whose bytes the final audit compares.
        run_fault(simulation, &create_kill(&REPLICAS), ROUND_TRIP)?;
        simulation.wait_until_healthy()?;
        send_action(simulation, create_order(6, Side::Sell, 60))?;
        assert_eq!(list_filled_makers(simulation), [4, 2, 5]);
        Ok(())
    });
}

#[test]
fn keeps_trading_when_a_disk_hangs_while_heartbeats_continue() {
    for is_leader in [true, false] {
        run_scenario(|simulation, Roles { leader, successor, .. }| {
            simulation.set_trading(true);
            let node = if is_leader { leader } else { successor };
            let hang = Fault::HangDisk { node };
            simulation.check_failover(&hang)?;
            simulation.run_for(2 * SECOND)?;
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            assert!(matches!(list_reports(simulation)[0], ReportKind::Accepted { .. }));
            assert_ne!(simulation.find_leader(PARTITION), Some(node));
            simulation.end_fault(&hang);
            Ok(())
        });
    }
}

#[test]
fn fails_over_after_a_clock_steps_five_seconds_either_way() {
    for (offset, is_leader) in [(5, true), (-5, true), (5, false), (-5, false)] {
        run_scenario(|simulation, Roles { leader, successor, .. }| {
            simulation.set_trading(true);
            let node = if is_leader { leader } else { successor };
            simulation.start_fault(&Fault::StepClock { node, offset: offset * SECOND as i64 });
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            let kill = create_kill(&[leader]);
            simulation.check_failover(&kill)?;
            simulation.end_fault(&kill);
            Ok(())
        });
    }
}

#[test]
fn halts_one_instrument_when_a_command_panics_on_every_replica() {
    run_scenario(|simulation, _| {
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        let symbol = simulation.plan.instruments[0].symbol;
        run_fault(simulation, &Fault::Poison { symbol }, ROUND_TRIP)?;
        // The probes show that another instrument of the partition trades again.
        simulation.wait_until_healthy()?;
        send_action(simulation, create_order(2, Side::Sell, 10))?;
        send_action(simulation, Action::Cancel { order_id: OrderId(1), side: Side::Buy })?;
        let reports = list_reports(simulation);
        assert!(
            matches!(
                reports[1..],
                [
                    ReportKind::Rejected { reason: RejectReason::Halted, .. },
                    ReportKind::Canceled { .. }
                ]
            ),
            "{reports:?}"
        );
        run_fault(simulation, &create_kill(&REPLICAS), ROUND_TRIP)
    });
}

#[test]
fn skips_no_command_with_the_vote_of_a_process_that_has_ended() {
    run_scenario(|simulation, Roles { third, .. }| {
        let symbol = simulation.plan.instruments[0].symbol;
        let slow_jobs = Fault::SlowJobs { node: third, delay: 500 * MILLISECOND };
        simulation.start_fault(&slow_jobs);
        run_fault(simulation, &Fault::Poison { symbol }, 400 * MILLISECOND)?;
        let leader = simulation.find_leader(PARTITION).expect("a replica leads");
        let voter = REPLICAS.into_iter().find(|node| ![leader, third].contains(node)).unwrap();
        let get_phase = |simulation: &Simulation, node: HostIndex| {
            simulation.nodes[node].get_status().expect("the node is running").partitions[0].phase
        };
        assert_eq!(get_phase(simulation, voter), PartitionPhase::AwaitingSkip);
        assert_eq!(get_phase(simulation, third), PartitionPhase::Rebuilding);

        let kill = create_kill(&[voter]);
        simulation.start_fault(&kill);
        simulation.end_fault(&slow_jobs);
        simulation.run_for(2 * SECOND)?;

        assert_eq!(get_phase(simulation, third), PartitionPhase::AwaitingSkip);
        assert_eq!(simulation.nodes[third].check_readiness(), Ok(()));
        simulation.end_fault(&kill);
        simulation.wait_until_healthy()
    });
}

/// Overrides the replica of [`PARTITION`] on `node`, and returns whether it was waiting for that.
pub(super) fn force_partition(simulation: &mut Simulation, node: usize) -> bool {
    simulation.force_group(node, lotus_journal::GroupId(PARTITION.0), false)
}

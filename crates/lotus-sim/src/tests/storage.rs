//! Full disks, scrubbing, history on rebuilt replicas, the cost of a restart, and backups.

use super::scenarios::*;
use crate::fault::Fault;
use crate::node::Damage;
use crate::plan::{DATA_DIRECTORY, Plan};
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_client::Start;
use lotus_journal::{
    GroupId, MemoryFileSystem, StoreContents, create_store, read_store, restore_store,
};
use lotus_partition::journal_copy::CopyName;
use lotus_replication::Readiness;
use lotus_types::{Action, OrderId, ProtectionAction, ReportKind, Side};
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub(super) fn set_small_files(plan: &mut Plan) {
    (plan.store.archive_file_size, plan.replica.archive_batch_bytes) = (4 << 10, 1 << 10);
    (plan.replica.min_retained_bytes, plan.replica.max_retained_bytes) = (4 << 10, 16 << 10);
    (plan.venue.snapshot_interval_bytes, plan.venue.ring_capacity) = (1 << 10, 64);
    (plan.venue.firm_window, plan.venue.mailbox_capacity) = (4096, 4096);
    plan.venue.commit_window = 4096;
}

pub(super) fn list_files(simulation: &Simulation, node: usize, pattern: &str) -> Vec<PathBuf> {
    let paths = simulation.nodes[node].copy_disk().list_files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.to_string_lossy().contains(pattern)).collect()
}

fn set_free_bytes(
    simulation: &mut Simulation,
    nodes: &[usize],
    free_bytes: Option<u64>,
) -> Verdict {
    nodes.iter().for_each(|&node| simulation.nodes[node].set_free_bytes(free_bytes));
    simulation.run_for(SECOND)
}

/// Sends an order and returns whether it was accepted.
fn try_order(simulation: &mut Simulation, order_id: u64) -> Result<bool, Vec<String>> {
    send_action(simulation, create_order(order_id, Side::Buy, 10))?;
    let is_acceptance = |report: &_| matches!(report, ReportKind::Accepted { order_id: id, .. } if id.0 == order_id);
    Ok(list_reports(simulation).iter().any(is_acceptance))
}

#[test]
fn refuses_orders_but_not_cancels_once_a_quorum_is_low_on_space() {
    run_scenario(|simulation, Roles { leader, successor, .. }| {
        let critical_bytes = Some(simulation.plan.store.disk_reserve_size * 3 / 4);
        set_free_bytes(simulation, &[leader], critical_bytes)?;
        assert_ne!(simulation.find_leader(PARTITION), Some(leader));
        assert!(try_order(simulation, 1)?);

        set_free_bytes(simulation, &[successor], critical_bytes)?;
        assert!(!try_order(simulation, 2)?);
        let status = ProtectionAction::OrderStatus { order_id: OrderId(1) };
        send_action(simulation, Action::Protection(status))?;
        assert!(matches!(list_reports(simulation)[..], [ReportKind::Accepted { .. }]));
        send_action(simulation, Action::Cancel { order_id: OrderId(1), side: Side::Buy })?;
        assert!(matches!(list_reports(simulation).last(), Some(ReportKind::Canceled { .. })));

        set_free_bytes(simulation, &REPLICAS, Some(0))?;
        assert!(!try_order(simulation, 3)?);
        set_free_bytes(simulation, &REPLICAS, None)?;
        simulation.wait_until_healthy()?;
        assert!(try_order(simulation, 4)?);
        Ok(())
    });
}

#[test]
fn scrubs_and_repairs_every_replica_without_a_restart() {
    let violations = find_violations(0, set_small_files, |simulation, _| {
        send_traffic(simulation, 4000)?;
        simulation.run_for(SECOND)?;
        // The start of the first frame, and of a snapshot's body. Each node loses other entries.
        for node in REPLICAS {
            let entries_file =
                list_files(simulation, node, "group-0/entries").swap_remove(3 * node);
            simulation.nodes[node].corrupt_byte(&entries_file, 512);
        }
        let snapshot = list_files(simulation, 0, "group-0/snapshot").swap_remove(0);
        simulation.nodes[0].corrupt_byte(&snapshot, 64);

        simulation.wait_until_healthy()?;
        assert_eq!(REPLICAS.map(|node| list_files(simulation, node, "damaged").len()), [2, 1, 1]);
        assert!(list_files(simulation, 0, "snapshot").contains(&snapshot));
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn serves_the_whole_history_after_every_replica_was_rebuilt() {
    let adjust_plan = |plan: &mut Plan| {
        set_small_files(plan);
        (plan.replica.catch_up_chunk_bytes, plan.replica.catch_up_bytes_per_second) =
            (4 << 10, 100 << 10);
    };
    let violations = find_violations(0, adjust_plan, |simulation, _| {
        send_traffic(simulation, 6000)?;
        for node in REPLICAS {
            let wipe =
                Fault::Stop { nodes: vec![node], is_power_loss: false, damage: Some(Damage::Wipe) };
            run_fault(simulation, &wipe, 100 * MILLISECOND)?;
            simulation.wait_until(5 * SECOND, |simulation| {
                let status =
                    simulation.nodes[node].get_group_status(PARTITION).ok_or("it is stopped")?;
                let is_voting =
                    status.recovery.is_none() && status.readiness == Readiness::Backfilling;
                is_voting.then_some(()).ok_or(format!("{status:?}"))
            })?;
            for _ in 0..2 {
                simulation.access_subscriber(0, |subscriber, context| {
                    subscriber.subscribe(PARTITION, Start::Number(1), context);
                });
                simulation.wait_until_healthy()?;
            }
        }
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn keeps_its_restart_and_its_log_in_memory_as_small_after_ten_times_the_history() {
    let adjust_plan = |plan: &mut Plan| {
        set_small_files(plan);
        plan.store.segment_size = 16 << 10;
        plan.replica.scrub_pause = std::time::Duration::from_hours(1);
    };
    let violations = find_violations(0, adjust_plan, |simulation, Roles { third, .. }| {
        let mut costs = Vec::new();
        for order_ids in [1..=200, 201..=2000] {
            for order_id in order_ids {
                send_action(simulation, create_order(order_id, Side::Buy, 10))?;
                let cancel = Action::Cancel { order_id: OrderId(order_id), side: Side::Buy };
                send_action(simulation, cancel)?;
            }
            let status = get_status(simulation, third);
            let old_read_bytes = simulation.nodes[third].copy_disk().get_read_bytes();
            run_fault(simulation, &create_kill(&[third]), ROUND_TRIP)?;
            simulation.wait_until_healthy()?;
            let read_bytes = simulation.nodes[third].copy_disk().get_read_bytes() - old_read_bytes;
            costs.push((status.last_index, read_bytes, status.last_index - status.first_index));
        }
        let (short, long) = (costs[0], costs[1]);
        let message = format!("last index, bytes read and entries in memory: {costs:?}");
        assert!(long.0 > 9 * short.0 && long.1 < 2 * short.1 && long.2 < 2 * short.2, "{message}");
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

/// Returns the backup that `node` writes, unless it declines. Its files are on a copy of the disk.
pub(super) fn write_backup(simulation: &mut Simulation, node: usize) -> Option<StoreContents> {
    let Simulation { nodes, now, plan, .. } = simulation;
    let directory = PathBuf::from(format!("/backup-{now}"));
    let backup = nodes[node]
        .access_partition(*now, PARTITION, |venue| venue.capture_backup(PARTITION, None))??;
    backup.is_final().then_some(backup)?.write(&directory, || {}).unwrap();
    let name = CopyName { partition: PARTITION, partition_count: 1, node: node as u16 };
    let (files, path) = (Arc::new(nodes[node].copy_disk()), directory.join(name.to_string()));
    Some(read_store(files, &path, plan.get_identity(node)).unwrap())
}

/// Replaces every disk by one that is restored from `backup`.
pub(super) fn restore_backup(simulation: &mut Simulation, backup: &StoreContents) {
    let nodes = Vec::from_iter(0..simulation.nodes.len());
    let power_loss = Fault::Stop { nodes, is_power_loss: true, damage: None };
    simulation.start_fault(&power_loss);
    let Simulation { plan, nodes, .. } = simulation;
    // `lotus restore` refuses a target with the backup's cluster id.
    plan.cluster_id.0[0] += 1;
    let archives = [(GroupId(PARTITION.0), backup.get_archive(GroupId(PARTITION.0)))].into();
    for (host, node) in nodes.iter_mut().enumerate() {
        let (files, identity) = (Arc::new(MemoryFileSystem::new()), plan.get_identity(host));
        let path = Path::new(DATA_DIRECTORY);
        create_store(files.clone(), path, identity, &plan.list_hosted_groups(host)).unwrap();
        restore_store(files.clone(), path, identity, &archives).unwrap();
        files.lose_power(host as u64);
        node.install_disk(files.copy_disk());
    }
    simulation.end_fault(&power_loss);
}

/// The members and subscribers keep their positions, so the history check covers both clusters.
#[test]
fn restores_every_acknowledged_request_from_a_backup_after_all_disks_are_lost() {
    let script = |simulation: &mut Simulation, Roles { leader, .. }| {
        send_traffic(simulation, 1000)?;
        simulation.run_for(2 * SECOND)?;
        let backup = write_backup(simulation, leader).unwrap();
        restore_backup(simulation, &backup);
        simulation.wait_until_healthy()?;
        simulation.applied_faults.insert("Fork".to_owned());
        super::generations::set_phase(simulation, lotus_types::TradingPhase::Continuous)?;
        send_traffic(simulation, 500)
    };
    for seed in 0..4 {
        assert_eq!(find_violations(seed, set_small_files, script), [""; 0], "seed {seed}");
    }
}

#[test]
fn trades_while_every_archive_stalls_and_pauses_before_the_log_reaches_its_limit() {
    let adjust_plan = |plan: &mut Plan| {
        (plan.store.segment_size, plan.store.max_log_size) = (16 << 10, 320 << 10);
        plan.replica.max_backlog_bytes = 64 << 20;
    };
    let violations = find_violations(0, adjust_plan, |simulation, _| {
        for node in REPLICAS {
            let queue = lotus_runtime::JobQueue::Write;
            simulation.nodes[node].occupy_job_queue(queue, simulation.now, 15 * SECOND);
        }

        let outcomes = (1..=500).map(|order_id| try_order(simulation, order_id));
        let outcomes = outcomes.collect::<Result<Vec<_>, _>>()?;

        // The four initial segments hold 124 writes.
        assert!(!outcomes[..200].contains(&false) && !outcomes[499]);
        simulation.wait_until_healthy()
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn stops_a_node_that_cannot_write_its_pending_changes() {
    use super::scenarios::{GATEWAY, find_violations};
    let violations = find_violations(
        0,
        |_| {},
        |simulation, _| {
            simulation.run_for(SECOND)?;
            let fault = Fault::FailDisk { node: GATEWAY, operation_count: 0 };
            simulation.nodes[GATEWAY].make_disk_failures_transient();
            simulation.start_fault(&fault);

            simulation.submit_market_request(lotus_partition::MarketRequest::HaltAll);

            simulation.poll_until(SECOND, SECOND / 1000, |simulation| {
                let has_stopped = simulation.nodes[GATEWAY].get_status().is_none();
                has_stopped.then_some(()).ok_or("the node still runs".to_owned())
            })?;
            simulation.end_fault(&fault);
            Ok(())
        },
    );
    assert_eq!(violations, [""; 0]);
}

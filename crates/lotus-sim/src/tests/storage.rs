//! Disks that fill up, damage that only the scrubber reads, and history after a snapshot installation.

use super::scenarios::*;
use crate::fault::Fault;
use crate::node::Damage;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_client::Start;
use lotus_cluster::replica::Readiness;
use lotus_types::{Action, OrderId, ReportKind, Side};
use std::path::PathBuf;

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
        assert_eq!(REPLICAS.map(|node| list_files(simulation, node, "damaged").len()), [1; 3]);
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

//! Replicas that lose unsynced data, or find damage while they run.

use super::scenarios::*;
use crate::fault::Fault;
use crate::plan::{DATA_DIRECTORY, Plan};
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_journal::Durability;
use lotus_types::{ReportKind, Side};
use std::cell::Cell;

fn set_written_durability(plan: &mut Plan) {
    plan.store.durability = Durability::Written;
    plan.allows_majority_power_loss = true;
}

/// Stops the only two replicas that hold an acknowledged order, and restarts them.
fn stop_both_holders(simulation: &mut Simulation, roles: Roles, is_power_loss: bool) -> Verdict {
    let (nodes, kill) = (vec![roles.leader, roles.successor], create_kill(&[roles.third]));
    simulation.start_fault(&kill);
    send_action(simulation, create_order(1, Side::Buy, 10))?;
    assert!(matches!(list_reports(simulation)[..], [ReportKind::Accepted { .. }]));
    run_fault(simulation, &Fault::Stop { nodes, is_power_loss, damage: None }, 200 * MILLISECOND)?;
    simulation.end_fault(&kill);
    Ok(())
}

#[test]
fn waits_for_an_operator_after_two_replicas_lose_unsynced_data() {
    let loss_count = Cell::new(0);
    for seed in 0..12 {
        let violations = run_script(seed, set_written_durability, |simulation, roles| {
            let old_index = get_status(simulation, roles.leader).last_index;
            stop_both_holders(simulation, roles, true)?;
            // A further restart must not hide the loss.
            simulation.run_for(SECOND)?;
            run_fault(simulation, &create_kill(&REPLICAS), ROUND_TRIP)?;
            simulation.run_for(5 * SECOND)?;
            assert!(simulation.is_awaiting_operator(PARTITION));
            let is_lost =
                REPLICAS.iter().all(|&node| get_status(simulation, node).last_index <= old_index);
            loss_count.set(loss_count.get() + u32::from(is_lost));

            simulation.wait_until(SECOND, |simulation| {
                let is_forced = force_partition(simulation, roles.leader);
                is_forced.then_some(()).ok_or("the replica cannot be forced".to_owned())
            })?;
            // If the order is lost, its member holds a report number that the log lacks.
            simulation.start_fault(&create_kill(&[GATEWAY]));
            simulation.wait_until(5 * SECOND, |simulation| {
                simulation.find_leader(PARTITION).map(drop).ok_or("no leader".to_owned())
            })
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
    assert!(loss_count.get() > 0, "no seed lost the acknowledged order");
}

#[test]
fn sequences_no_late_order_in_a_run_that_ends_waiting_for_an_operator() {
    let violations = run_script(0, set_written_durability, |simulation, roles| {
        wait_for_quiet_links(simulation)?;
        // The order outlives its deadline in the socket of the paused leader.
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        let pause = Fault::Pause { nodes: vec![roles.leader] };
        simulation.start_fault(&pause);
        send_action(simulation, create_order(2, Side::Buy, 10))?;
        simulation.end_fault(&pause);
        simulation.run_for(SECOND)?;
        // A start syncs the log.
        run_fault(simulation, &create_kill(&REPLICAS), ROUND_TRIP)?;
        simulation.run_for(SECOND)?;
        let fault = Fault::Stop { nodes: REPLICAS.into(), is_power_loss: true, damage: None };
        run_fault(simulation, &fault, ROUND_TRIP)?;
        assert!(simulation.check_majority_loss()?);
        simulation.check_surviving_history()
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn resumes_without_an_operator_after_two_replicas_with_unsynced_data_are_killed() {
    for seed in 0..4 {
        let script = |simulation: &mut _, roles| stop_both_holders(simulation, roles, false);
        let violations = find_violations(seed, set_written_durability, script);
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn repairs_a_running_node_whose_read_for_a_catch_up_finds_damage() {
    let adjust_plan = |plan: &mut Plan| {
        plan.store.archive_file_size = 1 << 10;
        plan.replica.archive_batch_bytes = 256;
        (plan.replica.min_retained_bytes, plan.replica.max_retained_bytes) = (512, 512);
        plan.replica.catch_up_chunk_bytes = 1 << 10;
        // No replay reads the archive.
        (plan.venue.snapshot_interval_bytes, plan.venue.ring_capacity) = (1 << 30, 1 << 16);
        (plan.venue.firm_window, plan.venue.mailbox_capacity) = (4096, 4096);
    };
    let list_files = |simulation: &Simulation, node: usize, prefix: &str| {
        let mut files = simulation.nodes[node].copy_disk().list_files();
        let prefix = format!("{DATA_DIRECTORY}/group-0/{prefix}");
        files.retain(|(path, _)| path.to_string_lossy().starts_with(&prefix));
        files
    };
    let violations = find_violations(0, adjust_plan, |simulation, Roles { third, .. }| {
        let kill = create_kill(&[third]);
        simulation.start_fault(&kill);
        send_traffic(simulation, 2000)?;
        simulation.end_fault(&kill);
        let mut source = None;
        for _ in 0..10_000 {
            simulation.run_for(MILLISECOND / 10)?;
            let status = simulation.nodes[third].get_group_status(PARTITION);
            source = status.and_then(|status| status.catch_up_source);
            if source.is_some() {
                break;
            }
        }
        let source = source.expect("the replica catches up from an archive").get_index();
        let files = list_files(simulation, source, "entries");
        let (path, length) = &files[files.len() / 2];
        // Frames are padded to 64 bytes, so this byte is part of the file's last frame.
        simulation.nodes[source].corrupt_byte(path, length - 64);

        simulation.wait_until(5 * SECOND, |simulation| {
            let is_repaired = !list_files(simulation, source, "damaged").is_empty();
            is_repaired
                .then_some(())
                .ok_or("the node has not moved the damaged file aside".to_owned())
        })
    });
    assert_eq!(violations, Vec::<String>::new());
}

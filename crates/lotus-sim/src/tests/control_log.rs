//! The compaction of the control group's log.

use super::administration::{create_stop, get_control, restart_nodes, run_cluster, write_record};
use super::storage::list_files;
use crate::node::Damage;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_placement::{Change, RecordWrite};
use lotus_runtime::JobQueue;
use lotus_transport::CONTROL_GROUP;

const SNAPSHOT_INTERVAL: u64 = 16;
const VALUE_LENGTH: usize = 1000;

fn set_small_limits(plan: &mut Plan) {
    plan.control.snapshot_interval = SNAPSHOT_INTERVAL;
    plan.store.archive_file_size = 16 << 10;
    (plan.replica.min_retained_bytes, plan.replica.max_retained_bytes) = (4 << 10, 16 << 10);
}

fn write_records(simulation: &mut Simulation, count: usize) -> Verdict {
    for index in 0..count {
        write_record(simulation, 0, (&format!("test/{}", index % 5), VALUE_LENGTH), None).unwrap();
    }
    simulation.run_for(2 * SECOND)
}

/// Writes 100 records in each of `batch_count` changes.
pub(super) fn write_many_records(simulation: &mut Simulation, batch_count: usize) -> Verdict {
    for batch in 0..batch_count {
        let create_write = |index| RecordWrite {
            key: format!("test/{batch}/{index}"),
            value: vec![1].into(),
            expected_version: None,
        };
        let change = Change::WriteRecords((0..100).map(create_write).collect());
        let _submission = simulation.submit_change(0, change);
        simulation.run_for(50 * MILLISECOND)?;
    }
    Ok(())
}

fn get_directory_name() -> String {
    format!("group-{}/", CONTROL_GROUP.0)
}

#[test]
fn bounds_the_disk_the_memory_and_the_replay_of_every_control_replica() {
    run_cluster((3, 1), set_small_limits, |simulation| {
        simulation.set_trading(false);
        write_records(simulation, 500)?;
        // Expired files are removed at 20 per second.
        simulation.run_for(3 * SECOND)?;
        for node in 0..3 {
            let mut files = simulation.nodes[node].copy_disk().list_files();
            files.retain(|(path, _)| path.to_string_lossy().contains(&get_directory_name()));
            let byte_count: u64 = files.iter().map(|(_, length)| length).sum();
            assert!((5_000..60_000).contains(&byte_count), "node {node} has {files:?}");
            let status = get_control(simulation, node).get_status().replica.unwrap();
            assert!(status.last_index > 500, "{status:?}");
            assert!(status.last_index - status.history.first_index < SNAPSHOT_INTERVAL);
            assert!(status.last_index - status.first_index < 2 * SNAPSHOT_INTERVAL);
        }
        Ok(())
    });
}

#[test]
fn restores_the_records_from_installed_snapshots_when_every_state_file_is_damaged() {
    run_cluster((3, 1), set_small_limits, |simulation| {
        let expected = write_record(simulation, 0, ("test/first", 1), None).unwrap();
        let stop = create_stop(&[2], None);
        simulation.start_fault(&stop);
        write_records(simulation, 50)?;
        simulation.end_fault(&stop);
        simulation.wait_until_healthy()?;
        restart_nodes(simulation, &[1], Some(Damage::Wipe));
        simulation.wait_until_healthy()?;
        let snapshot = list_files(simulation, 0, &format!("{}snapshot", get_directory_name()));
        simulation.nodes[0].corrupt_byte(&snapshot[0], 100);
        simulation.wait_until_healthy()?;

        for node in 0..3 {
            let state_file = list_files(simulation, node, "/state").remove(0);
            simulation.nodes[node].corrupt_byte(&state_file, 100);
        }
        restart_nodes(simulation, &[0, 1, 2], None);
        simulation.wait_until_healthy()?;

        for control in [0, 1, 2].map(|node| get_control(simulation, node)) {
            assert!(control.get_status().replica.unwrap().history.first_index >= 48);
            assert_eq!(
                control.get_record("test/first").map(|record| record.version),
                Some(expected)
            );
            assert!(control.get_version() >= expected + 50);
        }
        write_record(simulation, 1, ("test/first", 2), Some(expected)).unwrap();
        Ok(())
    });
}

#[test]
fn merges_thousands_of_missed_records_within_the_activation_budget() {
    run_cluster((3, 1), set_small_limits, |simulation| {
        simulation.set_trading(false);
        write_many_records(simulation, 20)?;

        restart_nodes(simulation, &[1], Some(Damage::Wipe));
        simulation.wait_until_healthy()?;

        let [expected, actual] =
            [0, 1].map(|node| get_control(simulation, node).list_changes(0, usize::MAX));
        assert!(actual.len() > 2000 && actual == expected);
        write_record(simulation, 1, ("test/last", 1), None).unwrap();
        Ok(())
    });
}

#[test]
fn commits_changes_after_a_restart_while_a_long_report_replay_runs() {
    let keep_log = |plan: &mut Plan| {
        set_small_limits(plan);
        plan.control.snapshot_interval = 256;
    };
    run_cluster((3, 1), keep_log, |simulation| {
        simulation.set_trading(false);
        write_records(simulation, 200)?;
        restart_nodes(simulation, &[0, 1, 2], None);
        simulation.run_for(MILLISECOND)?;
        for node in &mut simulation.nodes {
            node.occupy_job_queue(JobQueue::Query, simulation.now, 6 * SECOND);
        }
        simulation.run_for(2 * SECOND)?;
        write_record(simulation, 0, ("test/after-restart", 1), None).unwrap();
        simulation.run_for(4 * SECOND)
    });
}

#[test]
fn replaces_a_damaged_snapshot_that_the_peers_have_already_superseded() {
    let adjust_plan = |plan: &mut Plan| {
        set_small_limits(plan);
        // The peers keep the expired entries, because they share a file with later ones.
        plan.store.archive_file_size = 1 << 20;
        (plan.replica.min_retained_bytes, plan.replica.max_retained_bytes) = (1 << 20, 1 << 20);
    };
    run_cluster((3, 1), adjust_plan, |simulation| {
        write_records(simulation, 20)?;
        let stop = create_stop(&[2], None);
        simulation.start_fault(&stop);
        let snapshot = list_files(simulation, 2, &format!("{}snapshot", get_directory_name()));
        simulation.nodes[2].corrupt_byte(&snapshot[0], 100);
        write_records(simulation, 20)?;
        simulation.end_fault(&stop);

        simulation.wait_until(5 * SECOND, |simulation| {
            let status = simulation.nodes[2].get_status().ok_or("the node is stopped")?;
            let history = status.control.replica.unwrap().history;
            let is_repaired = (history.first_index, history.missing_entry_count) == (32, 0);
            is_repaired.then_some(()).ok_or(format!("{history:?}"))
        })
    });
}

#[test]
fn keeps_the_end_of_an_archive_that_damage_has_cut_before_its_first_index() {
    assert_eq!(crate::simulate_cluster(34_716, false).violations, [""; 0]);
}

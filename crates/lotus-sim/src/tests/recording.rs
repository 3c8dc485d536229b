//! The files of recorded output. The history check compares their contents with the log.

use super::scenarios::*;
use super::storage::{list_files, set_small_files};
use crate::plan::Plan;
use crate::random::SECOND;
use crate::simulation::{Simulation, Verdict};
use lotus_journal::FileSystem;
use lotus_partition::{TraceFilter, TraceQuery, TraceSearch};
use lotus_runtime::JobQueue;

fn set_small_chunks(plan: &mut Plan) {
    set_small_files(plan);
    plan.venue.chunk_length = 2048;
}

/// Waits until the chunks of `node` have every entry from the first to `last_index`.
fn wait_for_chunks(simulation: &mut Simulation, node: usize, last_index: u64) -> Verdict {
    simulation.wait_until(20 * SECOND, |simulation| {
        let mut end_index = 0;
        for path in list_files(simulation, node, "/output-") {
            let name = path.file_name().unwrap().to_string_lossy().into_owned();
            let numbers = Vec::from_iter(name.split('-').filter_map(|it| it.parse::<u64>().ok()));
            end_index = if numbers[0] == end_index { numbers[3] } else { end_index };
        }
        (end_index >= last_index).then_some(()).ok_or(format!("the chunks end at {end_index}"))
    })
}

#[test]
fn records_again_the_chunks_that_were_deleted_or_not_yet_written() {
    for seed in 0..3 {
        let violations = find_violations(seed, set_small_chunks, |simulation, roles| {
            send_traffic(simulation, 500)?;
            let last_index = get_status(simulation, roles.leader).commit_index;
            send_traffic(simulation, 500)?;
            wait_for_chunks(simulation, roles.third, last_index)?;

            let (stop, paths) =
                (create_kill(&[roles.third]), list_files(simulation, roles.third, "/output-"));
            simulation.start_fault(&stop);
            let files = simulation.nodes[roles.third].copy_disk();
            paths.iter().step_by(2).for_each(|path| files.remove_file(path).unwrap());
            simulation.nodes[roles.third].install_disk(files);
            simulation.end_fault(&stop);

            wait_for_chunks(simulation, roles.third, last_index)
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn gives_up_its_chunks_while_the_disk_is_short_of_space() {
    let violations = find_violations(0, set_small_chunks, |simulation, Roles { third, .. }| {
        send_traffic(simulation, 500)?;
        let last_index = get_status(simulation, third).commit_index;
        let reserve_size = simulation.plan.store.disk_reserve_size;

        simulation.nodes[third].set_free_bytes(Some(reserve_size / 2));
        simulation.run_for(SECOND)?;

        assert!(list_files(simulation, third, "/output-").is_empty());
        simulation.nodes[third].set_free_bytes(None);
        send_traffic(simulation, 500)?;
        wait_for_chunks(simulation, third, last_index)
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn gives_up_the_chunks_of_an_idle_partition_before_the_disk_is_critical() {
    let violations = find_violations(0, set_small_chunks, |simulation, Roles { third, .. }| {
        send_traffic(simulation, 500)?;
        simulation.run_for(SECOND)?;
        let chunk_count = list_files(simulation, third, "/output-").len();
        let reserve_size = simulation.plan.store.disk_reserve_size;

        simulation.nodes[third].set_free_bytes(Some(reserve_size * 3 / 2));
        simulation.run_for(2 * SECOND)?;

        assert!(list_files(simulation, third, "/output-").len() < chunk_count);
        simulation.nodes[third].set_free_bytes(None);
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn traces_an_order_from_the_chunks_directly_after_a_restart() {
    for (seed, snapshot_interval_bytes) in [(0, 1 << 30), (1, 4096), (2, 4096)] {
        let adjust_plan = |plan: &mut Plan| {
            plan.venue.chunk_length = if seed == 0 { 2048 } else { 1 << 20 };
            plan.venue.snapshot_interval_bytes = snapshot_interval_bytes;
        };
        let violations = find_violations(seed, adjust_plan, |simulation, Roles { third, .. }| {
            send_traffic(simulation, 2000)?;
            simulation.run_for(SECOND)?;
            assert!(seed == 0 || !list_files(simulation, third, "snapshot").is_empty());
            run_fault(simulation, &create_kill(&[third]), ROUND_TRIP)?;
            simulation.run_for(ROUND_TRIP)?;
            let now = simulation.now;
            simulation.nodes[third].occupy_job_queue(JobQueue::Recompute, now, 3 * SECOND);
            simulation.run_for(SECOND)?;

            let history =
                simulation.nodes[third].access_partition(simulation.now, PARTITION, |node| {
                    node.find_partition(PARTITION).unwrap().capture_history()
                });
            let filter = TraceFilter { id: "1".to_owned(), symbol: None, session: None };
            let query = TraceQuery { filter, first_day_number: 1 };
            let mut search = TraceSearch::new(history.flatten().unwrap(), query);
            assert!(search.run_step().unwrap().is_some(), "the trace replays the log");
            simulation.run_for(3 * SECOND)
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

//! Fails when a request's path needs more instructions than its budget.
//!
//! Each test runs itself again under `callgrind`, which counts the turns of all nodes and their
//! feed threads during a simulated load. The count depends on the code and the compiler, and not on the host's speed.

use super::{Load, measure_cost};
use std::process::Command;
use std::time::Duration;

/// Set in the process that `callgrind` runs.
const CHILD_VARIABLE: &str = "LOTUS_COUNT_INSTRUCTIONS";
/// A count this far below its budget would hide the next slowdown.
const MIN_BUDGET_PERCENT: u64 = 70;

const LOAD: Load = Load {
    node_count: 3,
    thread_count: 4,
    partition_count: 6,
    session_count: 12,
    has_fix_sessions: false,
    has_refusals: true,
    burst_length: 1,
    rate: 600_000,
    iteration_time: Duration::from_micros(200),
    request_count: 8_000,
};

/// Returns the instructions per request of the test that calls it, or `None` in the child process.
fn count_instructions(load: Load) -> Option<u64> {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        measure_cost(load).expect("the history has no violation");
        return None;
    }
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new("valgrind")
        .args(["--tool=callgrind", "--callgrind-out-file=counts", "--collect-atstart=no"])
        .arg("--toggle-collect=*Runtime*::run_turn_with_flushes")
        .args(["--zero-before=*::cost::send_requests", "--dump-after=*::cost::send_requests"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().expect("a test's thread has its name")])
        .env(CHILD_VARIABLE, "1")
        .current_dir(&directory)
        .output()
        .expect("valgrind is installed");
    assert!(output.status.success(), "{output:?}");
    // The first dump is that of the warm-up.
    let counts = std::fs::read_to_string(directory.path().join("counts.2")).unwrap();
    let total = counts.lines().find_map(|line| line.strip_prefix("totals: ")).unwrap();
    Some(total.trim().parse::<u64>().unwrap() / load.request_count)
}

#[track_caller]
fn check_budget(load: Load, budget: u64) {
    let Some(count) = count_instructions(load) else { return };
    println!("a request takes {count} instructions");
    assert!(count <= budget, "a request takes {count} instructions, above the budget of {budget}");
    assert!(
        count * 100 >= budget * MIN_BUDGET_PERCENT,
        "a request takes {count} instructions; lower the budget of {budget} to a tenth above that"
    );
}

#[test]
fn keeps_a_request_within_its_instruction_budget() {
    check_budget(LOAD, 21_500);
}

#[test]
fn keeps_a_fix_request_within_its_instruction_budget() {
    check_budget(Load { has_fix_sessions: true, has_refusals: false, ..LOAD }, 60_500);
}

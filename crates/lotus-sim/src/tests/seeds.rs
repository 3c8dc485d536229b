//! Random schedules with fixed seeds.

use crate::{run_seeds, simulate_cluster};
use std::ops::ControlFlow;

#[test]
fn keeps_every_promise_on_the_first_seeds() {
    let mut request_count = 0;
    run_seeds(
        0..100,
        2,
        |seed| simulate_cluster(seed, false),
        |seed, result| {
            assert_eq!(result.violations, Vec::<String>::new(), "seed {seed}");
            request_count += result.request_count;
            ControlFlow::Continue(())
        },
    );
    assert!(request_count > 10_000, "only {request_count} requests were journaled");
}

#[test]
fn replays_a_seed_exactly_on_another_thread() {
    let results = [0, 1, 2, 3, 4, 5].map(|seed| simulate_cluster(seed, false));
    assert_ne!(results[0].digest, results[1].digest);
    run_seeds(
        0..6,
        2,
        |seed| simulate_cluster(seed, false),
        |seed, result| {
            assert_eq!(result, results[seed as usize], "seed {seed}");
            ControlFlow::Continue(())
        },
    );
}

//! Applies random logs of all commands to a ledger, and to a twin that restarts from snapshots.
//!
//! An outcome must depend only on the log, and no command may panic or work without a bound.
//! `LOTUS_PROPERTY_SEEDS=FIRST..END` selects other seeds than the fixed ones.

#[path = "../released_logs/digests.rs"]
mod digests;
mod generator;
mod invariants;
mod log_writer;
mod output;
mod runner;
mod shrinker;

use generator::Generator;
use runner::{Failure, Runner, Step};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

const SEEDS: Range<u64> = 0..3000;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn select_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("LOTUS_PROPERTY_SEEDS") else { return SEEDS };
    let parse_range = |(first, end): (&str, &str)| Some(first.parse().ok()?..end.parse().ok()?);
    text.split_once("..").and_then(parse_range).expect("LOTUS_PROPERTY_SEEDS is FIRST..END")
}

fn run_seed(seed: u64) -> Result<(), (Failure, Vec<Step>)> {
    let (mut generator, mut runner, mut steps) = (Generator::new(seed), Runner::new(), Vec::new());
    while let Some(step) = generator.create_step(&runner) {
        let result = runner.run_step(&step);
        steps.push(step);
        if let Err(failure) = result {
            return Err((failure, steps));
        }
    }
    Ok(())
}

fn print_shrunk_log(seed: u64, failure: Failure, steps: Vec<Step>) {
    let (failure, steps) = shrinker::shrink_steps(failure, steps);
    let lines = Vec::from_iter(steps.iter().map(shrinker::describe_step));
    println!("seed {seed}: {}\n{}\n{}\n", failure.signature, lines.join("\n"), failure.details);
}

#[test]
fn keeps_every_property_on_random_logs() {
    runner::install_panic_hook();
    let (seeds, failed_seeds) = (Mutex::new(select_seeds()), Mutex::new(BTreeMap::new()));
    let run_seeds = || {
        for seed in std::iter::from_fn(|| seeds.lock().unwrap().next()) {
            let Err((failure, steps)) = run_seed(seed) else { continue };
            let mut all_seeds = failed_seeds.lock().unwrap();
            let similar_seeds: &mut Vec<u64> =
                all_seeds.entry(failure.signature.clone()).or_default();
            similar_seeds.push(seed);
            if similar_seeds.len() == 1 {
                drop(all_seeds);
                print_shrunk_log(seed, failure, steps);
            }
        }
    };
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_seeds))));
    drop(std::panic::take_hook());

    assert_eq!(failed_seeds.into_inner().unwrap(), BTreeMap::new());
}

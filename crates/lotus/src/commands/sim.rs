//! `lotus sim`.

use super::UsageError;
use crate::output::{print_result, start_progress};
use lotus_replication::simulation::{SimulationOptions, run_seed};
use serde_json::json;
use std::num::{NonZeroU64, NonZeroUsize};
use std::ops::ControlFlow;
use std::process::ExitCode;
use std::time::Instant;

/// A defect that fails this many seeds needs no more examples.
const MAX_FAILURE_COUNT: u64 = 50;

/// Run deterministic simulations with faults; exit with status 1 on a violation
#[derive(clap::Args)]
pub struct Arguments {
    /// First seed
    #[arg(long, value_name = "N")]
    seed: u64,
    /// Number of consecutive seeds
    #[arg(long, value_name = "K", default_value = "1")]
    count: NonZeroU64,
    /// What to simulate
    #[arg(long, value_enum, default_value_t = Mode::Cluster)]
    mode: Mode,
    /// Number of threads [default: one per core]
    #[arg(long, value_name = "J")]
    jobs: Option<NonZeroUsize>,
    /// Print every fault, client event and log line to standard error, one seed at a time
    #[arg(long, conflicts_with = "jobs")]
    verbose: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Mode {
    /// Whole clusters with members and subscribers
    Cluster,
    /// One replica group, for many more seeds of elections and Recovery
    Group,
}

/// Returns the amount of committed work of a correct run, or the violations.
fn simulate_seed(mode: Mode, seed: u64, is_verbose: bool) -> Result<u64, Vec<String>> {
    match mode {
        Mode::Cluster => {
            let result = lotus_sim::simulate_cluster(seed, is_verbose);
            if result.violations.is_empty() {
                Ok(result.request_count)
            } else {
                Err(result.violations)
            }
        }
        Mode::Group => {
            let options = SimulationOptions { is_traced: is_verbose };
            let result = run_seed(seed, options).map_err(|violation| vec![violation.to_string()]);
            result.map(|summary| summary.committed_count)
        }
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { seed: first_seed, count, mode, jobs, verbose } = arguments;
    let end_seed = first_seed.checked_add(count.get()).ok_or_else(|| {
        UsageError(format!("--seed {first_seed} plus --count {count} exceeds {}", u64::MAX))
    })?;
    let thread_count = match jobs {
        _ if verbose => NonZeroUsize::MIN,
        Some(jobs) => jobs,
        None => std::thread::available_parallelism()?,
    };
    let (mode_name, unit) = match mode {
        Mode::Cluster => ("cluster", "requests"),
        Mode::Group => ("group", "entries"),
    };

    let start_time = Instant::now();
    let progress = match verbose {
        true => indicatif::ProgressBar::hidden(),
        false => start_progress("Simulating seeds", Some(count.get())),
    };
    let (mut seed_count, mut failure_count, mut committed_count) = (0, 0, 0);
    let mut output_result = Ok(());
    let handle_result = |seed, result: Result<u64, Vec<String>>| {
        seed_count += 1;
        match result {
            Ok(count) => committed_count += count,
            Err(violations) => {
                failure_count += 1;
                let text = format!(
                    "seed {seed} failed; replay it with: lotus sim --mode {mode_name} --seed {seed} \
                     --verbose\n  {}",
                    violations.join("\n  ")
                );
                let value = json!({ "seed": seed, "violations": violations });
                output_result = progress.suspend(|| print_result(text, value));
            }
        }
        progress.inc(1);
        match failure_count < MAX_FAILURE_COUNT && output_result.is_ok() {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    };
    let simulate = |seed| simulate_seed(mode, seed, verbose);
    lotus_sim::run_seeds(
        first_seed..end_seed,
        thread_count.min(count.try_into()?).get(),
        simulate,
        handle_result,
    );
    drop(progress);
    output_result?;
    let seconds = start_time.elapsed().as_secs_f64();
    let text = format!(
        "{seed_count} of {count} seeds run in {seconds:.1} s, {failure_count} failed, \
         {committed_count} committed {unit} checked"
    );
    let value = json!({
        "seed_count": seed_count, "failure_count": failure_count,
        "committed_count": committed_count, "seconds": seconds,
    });
    print_result(text, value)?;
    Ok(if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

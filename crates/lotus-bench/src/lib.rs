//! Workloads, load generator and fault schedules. `docs/benchmarking.md` is the manual.
//!
//! [`Benchmark`] is the coordinator. It plans the run, starts a cluster and worker processes,
//! injects the faults, then collects what the workers recorded and checks it against the journal.
//! The calling executable must run nodes as its subcommand `node`, and call [`run_worker`] as its
//! subcommand [`WORKER_COMMAND`].

mod auction;
pub mod fault;
mod feed;
mod history;
mod html;
mod load;
mod monitor;
mod options;
mod plan;
mod recording_file;
mod report;
mod results;
mod run;
mod sample;
mod statistics;
mod status;
mod worker;
mod workload;

pub use feed::Feed;
pub use history::check_recording_files;
pub use options::{BenchOptions, Protocol, Scenario};
#[cfg(feature = "fuzzing")]
pub use plan::check_script;
pub use plan::{SCRIPT_COLUMNS, find_probe_symbols};
pub use report::BenchReport;
pub use run::Benchmark;
pub use worker::{WORKER_COMMAND, run_worker};
pub use workload::TrafficShape;

use anyhow::{Result, ensure};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

/// Turns the first SIGINT or SIGTERM into an error, so that clean-up runs. A second one exits at once.
#[derive(Clone, Debug)]
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// Installs the signal handlers.
    pub fn install() -> Result<Self> {
        let flag = Arc::new(AtomicBool::new(false));
        for signal in [signal_hook::consts::SIGINT, signal_hook::consts::SIGTERM] {
            signal_hook::flag::register_conditional_shutdown(signal, 1, flag.clone())?;
            signal_hook::flag::register(signal, flag.clone())?;
        }
        Ok(Self(flag))
    }

    /// Fails once a signal has arrived.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.0.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }
}

/// Applies `function` to each item on a thread of its own, and returns the results in order.
fn map_concurrently<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    function: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            items.into_iter().map(|item| scope.spawn(|| function(item))).collect();
        let results = threads.into_iter().map(|thread| thread.join());
        results
            .map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

//! Workloads, load generator and fault schedules. `docs/internals/benchmarking.md` is the manual.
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
mod resources;
mod results;
mod run;
mod sample;
mod statistics;
mod status;
mod worker;
mod workload;

pub use feed::Feed;
pub use history::check_recording_files;
pub use options::{BenchOptions, HeavyMemberKind, Protocol, Scenario};
#[cfg(feature = "fuzzing")]
pub use plan::check_script;
pub use plan::{FeedLoad, SCRIPT_COLUMNS};
pub use report::BenchReport;
pub use run::Benchmark;
pub use worker::{WORKER_COMMAND, run_worker};
pub use workload::TrafficShape;

use lotus_admin::{Interrupt, map_concurrently};

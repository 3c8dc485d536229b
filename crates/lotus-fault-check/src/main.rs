//! The command that `scripts/fault-check` runs.

use std::process::ExitCode;
use std::sync::Arc;

use clap::Parser;
use lotus_fault_check::{Options, run_check};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

fn main() -> anyhow::Result<ExitCode> {
    let options = Options::parse();
    let is_interrupted = Arc::default();
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&is_interrupted))?;
    }
    let summary = run_check(&options, &is_interrupted)?;
    print!("{summary}");
    Ok(if summary.findings.has_violations() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

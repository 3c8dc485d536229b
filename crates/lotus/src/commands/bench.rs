//! `lotus bench`.

use super::UsageError;
use anyhow::Context;
use lotus_bench::{BenchOptions, Benchmark, Interrupt};
use std::fs::File;
use std::io::{self, Write};
use std::process::ExitCode;

/// Apply load and faults to a local cluster, check its whole history and report the latencies
///
/// The exit status is 0 if the history has no violation, whatever the latency.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: BenchOptions,
}

pub fn run(Arguments { options }: Arguments) -> anyhow::Result<ExitCode> {
    let report_path = options.report.clone();
    let benchmark = Benchmark::new(options).map_err(|error| UsageError(format!("{error:#}")))?;
    // A path that cannot be written must not cost a whole run.
    let create_file = |path: std::path::PathBuf| {
        std::fs::create_dir_all(path.with_file_name("."))
            .and_then(|()| File::create(&path))
            .with_context(|| format!("cannot create the report {}", path.display()))
    };
    let report_file = report_path.map(create_file).transpose()?;
    let report = benchmark.run(&Interrupt::install()?)?;
    if let Some(mut file) = report_file {
        writeln!(file, "{}", serde_json::to_string_pretty(&report)?)
            .context("cannot write the report")?;
    }
    writeln!(io::stdout(), "{report}")?;
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

//! `lotus bench`.

use super::UsageError;
use crate::output::print_result;
use anyhow::Context;
use lotus_admin::Interrupt;
use lotus_bench::{BenchOptions, Benchmark};
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

/// Apply load and faults to a local cluster, check its whole history and report the latencies
///
/// The exit status is 0 if the history has no violation, whatever the latency.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: BenchOptions,
    /// Writes a self-contained HTML report with plots to this file
    #[arg(long = "html", value_name = "FILE", help_heading = None)]
    html_path: Option<PathBuf>,
}

pub fn run(Arguments { options, html_path }: Arguments) -> anyhow::Result<ExitCode> {
    let report_path = options.report.clone();
    let benchmark = Benchmark::new(options).map_err(|error| UsageError(format!("{error:#}")))?;
    // A path that cannot be written must not cost a whole run.
    let create_file = |path: PathBuf| {
        std::fs::create_dir_all(path.with_file_name("."))
            .and_then(|()| File::create(&path))
            .with_context(|| format!("cannot create the report {}", path.display()))
    };
    let report_file = report_path.map(create_file).transpose()?;
    let html_file = html_path.map(create_file).transpose()?;
    let report = benchmark.run(&Interrupt::install()?)?;
    if let Some(mut file) = report_file {
        writeln!(file, "{}", serde_json::to_string_pretty(&report)?)
            .context("cannot write the report")?;
    }
    if let Some(mut file) = html_file {
        let words: Vec<_> =
            std::env::args_os().skip(1).map(|word| word.display().to_string()).collect();
        let page = report.render_html(&format!("lotus {}", words.join(" ")))?;
        file.write_all(page.as_bytes()).context("cannot write the HTML report")?;
    }
    print_result(&report, &report)?;
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

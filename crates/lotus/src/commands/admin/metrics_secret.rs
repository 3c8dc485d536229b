//! `lotus admin metrics-secret`.

use anyhow::Result;
use lotus_admin::LocalCluster;
use std::io::{self, Write};
use std::path::PathBuf;

/// Write a secret with which Prometheus can read the metrics and do nothing else
#[derive(clap::Args)]
pub struct Arguments {
    /// The file to create, with mode 0600
    #[arg(value_name = "FILE")]
    path: PathBuf,
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

pub fn run(Arguments { path, directory }: &Arguments) -> Result<()> {
    let secret = LocalCluster::open(directory)?.get_config().derive_metrics_secret();
    lotus_config::write_secret(path, &secret)?;
    Ok(writeln!(io::stdout(), "Wrote {}.", path.display())?)
}

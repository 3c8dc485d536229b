//! `lotus check`.

use lotus_config::{ClusterConfig, ReferenceData};
use std::io::{self, Write};
use std::path::PathBuf;

/// Validate a cluster file and the files that it names
#[derive(clap::Args)]
pub struct Arguments {
    /// Cluster file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = ClusterConfig::load(&arguments.config)?;
    let ReferenceData { instruments, firms, logins } = config.load_reference_data()?;
    Ok(writeln!(
        io::stdout(),
        "{} is valid: {} nodes, {} partitions, {} instruments, {} firms, {} logins",
        arguments.config.display(),
        config.nodes.len(),
        config.partition_count,
        instruments.len(),
        firms.len(),
        logins.len(),
    )?)
}

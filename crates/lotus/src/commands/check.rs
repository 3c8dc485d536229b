//! `lotus check`.

use lotus_config::{ClusterConfig, ReferenceData};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::SystemTime;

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
    let mut certificate_count = 0;
    // A node's machine has only its own certificate.
    for node in config.nodes.iter().filter(|node| config.get_certificate_file(node.id).exists()) {
        certificate_count +=
            usize::from(config.load_tls_server(node, SystemTime::now())?.is_some());
    }
    Ok(writeln!(
        io::stdout(),
        "{} is valid: {} nodes, {} partitions, {} instruments, {} firms, {} logins, \
         {certificate_count} certificates",
        arguments.config.display(),
        config.nodes.len(),
        config.partition_count,
        instruments.len(),
        firms.len(),
        logins.len(),
    )?)
}

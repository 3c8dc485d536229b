//! `lotus check`.

use crate::output::print_result;
use lotus_config::{ClusterConfig, ReferenceData};
use serde_json::json;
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
    // A node needs these files only at the cluster's first start.
    let paths = [&config.instruments_file, &config.firms_file, &config.select_logins_file()];
    let (ReferenceData { instruments, firms, .. }, logins) =
        match paths.iter().any(|path| path.exists()) {
            true => (config.load_reference_data()?, config.load_login_rows(None, |_| None)?),
            false => Default::default(),
        };
    let mut certificate_count = 0;
    // A node's machine has only its own certificate.
    for node in config.nodes.iter().filter(|node| config.get_certificate_file(node.id).exists()) {
        certificate_count +=
            usize::from(config.load_tls_server(node, SystemTime::now())?.is_some());
    }
    let node_count = config.iterate_members().count();
    let text = format!(
        "{} is valid: {node_count} nodes, {} partitions, {} instruments, {} firms, {} logins, \
         {certificate_count} certificates",
        arguments.config.display(),
        config.partition_count,
        instruments.len(),
        firms.len(),
        logins.len()
    );
    let value = json!({
        "node_count": node_count, "partition_count": config.partition_count,
        "instrument_count": instruments.len(), "firm_count": firms.len(),
        "login_count": logins.len(), "certificate_count": certificate_count,
    });
    print_result(text, value)
}

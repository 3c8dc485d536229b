//! `lotus down`.

use lotus_control::LocalCluster;
use std::io::{self, Write};
use std::path::PathBuf;

/// Stop a local cluster and keep its files
#[derive(clap::Args)]
pub struct Arguments {
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = LocalCluster::open(&arguments.directory)?;
    let running_count = cluster.list_running_nodes()?.len();
    cluster.stop()?;
    let node_count = cluster.iterate_member_ids().count();
    match running_count {
        0 => writeln!(io::stdout(), "No node was running.")?,
        _ => writeln!(io::stdout(), "Stopped {running_count} of {node_count} nodes.")?,
    }
    Ok(())
}

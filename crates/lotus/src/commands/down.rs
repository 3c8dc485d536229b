//! `lotus down`.

use crate::output::{print_result, run_with_progress};
use lotus_admin::LocalCluster;
use serde_json::json;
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
    run_with_progress("Stopping the nodes", || cluster.stop())?;
    let node_count = cluster.iterate_member_ids().count();
    let text = match running_count {
        0 => "No node was running.".to_owned(),
        _ => format!("Stopped {running_count} of {node_count} nodes."),
    };
    print_result(text, json!({ "stopped_count": running_count, "node_count": node_count }))
}

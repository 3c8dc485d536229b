//! `lotus down`.

use crate::output::{print_result, run_with_progress};
use lotus_admin::LocalCluster;
use serde_json::json;
use std::collections::BTreeSet;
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
    let running_nodes = cluster.list_running_nodes()?;
    run_with_progress("Stopping the nodes", || cluster.stop())?;
    // The kernel may not have released the locks of the stopped nodes yet.
    let mut other_nodes = cluster.list_locked_nodes()?;
    other_nodes.retain(|node| !running_nodes.contains(node));
    anyhow::ensure!(
        other_nodes.is_empty(),
        "nodes {other_nodes:?} are still running, because `lotus up` did not start them; stop them \
         with their service manager or SIGTERM"
    );
    let is_local = cluster.get_config().is_local();
    let running_count = running_nodes.len();
    // A node that was just removed can still be running.
    let node_count = BTreeSet::from_iter(cluster.iterate_member_ids().chain(running_nodes)).len();
    let text = match running_count {
        0 if is_local => "No node was running.".to_owned(),
        0 => "No node was running in this directory. Stop the nodes on their own machines."
            .to_owned(),
        _ => format!("Stopped {running_count} of {node_count} nodes."),
    };
    print_result(text, json!({ "stopped_count": running_count, "node_count": node_count }))
}

//! `lotus admin skip-without`.

use crate::commands::UsageError;
use crate::output::{open_text_output, print_json};
use anyhow::{Result, bail, ensure};
use lotus_admin::{AdminClient, ClusterStatus, PartitionSummary, load_cluster_config};
use serde_json::json;
use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

const WARNING: &str = "\
A skip rejects the command and halts its instrument. That is safe if the absent nodes run the release of
the others, and return with it, because they then fail on that command too. With a repaired release they
may publish its trades, which the skip would undo.";

/// Skip the commands that panic in partitions which wait for absent nodes
///
/// Without --run-same-release it only shows those partitions.
#[derive(clap::Args)]
pub struct Arguments {
    /// The nodes that are down, cut off or replaced
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<u16>,
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Confirm that those nodes run the release of the others, and will return with it
    #[arg(long)]
    run_same_release: bool,
    /// How long to wait until the partitions have skipped their commands
    #[arg(long = "timeout", value_name = "SECONDS", default_value_t = 60)]
    timeout_seconds: u64,
}

impl Arguments {
    fn list_waiting_partitions<'a>(&self, status: &'a ClusterStatus) -> Vec<&'a PartitionSummary> {
        let is_waiting = |partition: &&PartitionSummary| {
            let hosts = partition.replicas.iter().map(|replica| &replica.node);
            partition.find_node_awaiting_skip().is_some()
                && hosts.chain(&partition.former_voters).any(|node| self.nodes.contains(node))
        };
        status.partitions.iter().filter(is_waiting).collect()
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let config = load_cluster_config(&arguments.directory)?;
    let (mut status, mut output) =
        (ClusterStatus::fetch(&config, STATUS_TIMEOUT), open_text_output());
    ensure!(status.iterate_answers().next().is_some(), "no node of the cluster answers");
    // A restored log can name a voter of a larger cluster.
    let is_unknown = |&id: &&u16| {
        usize::from(*id) >= status.nodes.len()
            && !status.partitions.iter().any(|partition| partition.former_voters.contains(id))
    };
    if let Some(id) = arguments.nodes.iter().find(is_unknown) {
        bail!(UsageError(format!("the cluster has no node {id}")));
    }
    let partitions = arguments.list_waiting_partitions(&status);
    for partition in &partitions {
        writeln!(output, "Waiting: {}.", partition.describe_group())?;
    }
    if !partitions.is_empty() && !arguments.run_same_release {
        writeln!(output, "{WARNING}")?;
        bail!(UsageError("nothing was changed; to proceed, add --run-same-release".to_owned()));
    }
    let (start_time, mut ids) = (Instant::now(), BTreeSet::new());
    let mut listed_ids = BTreeSet::new();
    loop {
        let partitions = arguments.list_waiting_partitions(&status);
        listed_ids.extend(partitions.iter().map(|partition| partition.id));
        // Replicas that restart meanwhile lose the vote, and await the skip again only later.
        let is_stopped = |it: &&PartitionSummary| {
            listed_ids.contains(&it.id) && !it.is_trading && !it.is_mirroring
        };
        let first = partitions.first().copied().or(status.partitions.iter().find(is_stopped));
        let Some(first) = first else { break };
        ensure!(
            start_time.elapsed().as_secs() < arguments.timeout_seconds,
            "after {} s, {}",
            arguments.timeout_seconds,
            first.describe_group()
        );
        for partition in partitions {
            let nodes = partition.replicas.iter().map(|it| &status.nodes[usize::from(it.node)]);
            for node in nodes.filter(|it| it.error.is_none() && !arguments.nodes.contains(&it.id)) {
                let client = AdminClient::for_cluster(&config, node.admin_address);
                if client.skip_without(partition.id, &arguments.nodes)? {
                    ids.insert(partition.id);
                }
            }
        }
        std::thread::sleep(POLL_INTERVAL);
        status = ClusterStatus::fetch(&config, STATUS_TIMEOUT);
    }
    writeln!(output, "No partition waits for a vote of nodes {:?}.", arguments.nodes)?;
    print_json(json!({ "partitions": ids }))
}

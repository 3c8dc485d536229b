//! `lotus status`.

use anyhow::{Result, ensure};
use lotus_admin::{
    ClusterStatus, MissingRestriction, NodeReport, PartitionSummary, can_accept_logins,
    load_cluster_config,
};
use lotus_transport::NodeState;
use lotus_types::RestrictionScope;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(2);

/// Show a cluster's nodes, partitions, leaders and lag
#[derive(clap::Args)]
pub struct Arguments {
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Print one JSON object, which includes each node's complete status
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct JsonOutput<'a> {
    #[serde(flatten)]
    status: &'a ClusterStatus,
    missing_restrictions: Vec<MissingRestriction>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let config = load_cluster_config(&arguments.directory)?;
    let status = ClusterStatus::fetch(&config, TIMEOUT);
    let missing_restrictions = status.fetch_missing_restrictions(&config, TIMEOUT);
    let is_running = status.nodes.iter().any(|node| node.error.is_none());
    let mut output = BufWriter::new(io::stdout().lock());
    if arguments.json {
        writeln!(
            output,
            "{}",
            crate::output::format_json(&JsonOutput { status: &status, missing_restrictions })?
        )?;
    } else {
        write_nodes(&mut output, &status)?;
        if is_running {
            write_shards(&mut output, &status)?;
            write_partitions(&mut output, &status)?;
            for NodeReport { id, warnings, .. } in &status.nodes {
                warnings
                    .iter()
                    .try_for_each(|text| writeln!(output, "Warning: node {id}: {text}."))?;
            }
            if let Some(role) = super::standby::describe_idle_site(&status) {
                writeln!(output, "This site does not trade. It is {role}.")?;
            } else if !status.iterate_answers().any(|(_, node)| can_accept_logins(node)) {
                writeln!(output, "No gateway accepts logins, among the nodes that answer.")?;
            }
            if !status.is_replicated() {
                let state =
                    match status.nodes.iter().any(|node| node.error.is_some() && !node.is_down) {
                        true => "known to be ready",
                        false => "ready",
                    };
                writeln!(output, "Not every replica is {state}.")?;
            }
            write_tolerance(&mut output, &status)?;
            status.describe_upgrade().iter().try_for_each(|text| writeln!(output, "{text}"))?;
            if config.admin_secret.is_rotating() || config.peer_secret.is_rotating() {
                let text = "The old secrets are valid until `lotus admin rotate-secrets --retire`.";
                writeln!(output, "A rotation is unfinished. {text}")?;
            }
            write_waits(&mut output, status.partitions.iter())?;
            let following = super::standby::describe_following_partitions(&status);
            let waiting = super::standby::describe_waiting_nodes(&status);
            following.iter().chain(&waiting).try_for_each(|text| writeln!(output, "{text}"))?;
            missing_restrictions.iter().try_for_each(|it| write_restriction(&mut output, it))?;
            let directory = arguments.directory.display();
            let stopped_groups = status.iterate_groups().filter(|group| group.leader.is_none());
            let replicas = stopped_groups.flat_map(|group| &group.replicas);
            let absent_nodes = BTreeSet::from_iter(
                replicas.filter(|it| it.can_resume_without).flat_map(|it| &it.waiting_for),
            );
            if !absent_nodes.is_empty() {
                let nodes = Vec::from_iter(absent_nodes.into_iter().map(u16::to_string)).join(" ");
                writeln!(
                    output,
                    "If the missing nodes stay down and no disk was restored from a copy, continue with:\n  \
                     lotus admin resume-without --dir {directory} {nodes} --disks-are-current"
                )?;
            }
            if status.iterate_groups().any(PartitionSummary::can_force_recovery) {
                writeln!(
                    output,
                    "If the missing nodes or data cannot return, see what an override may lose:\n  \
                     lotus admin force-recovery --dir {directory}"
                )?;
            }
        }
    }
    output.flush()?;
    ensure!(is_running, "no node of the cluster in {} answers", arguments.directory.display());
    Ok(())
}

fn write_restriction(output: &mut impl Write, missing: &MissingRestriction) -> io::Result<()> {
    let subject = match missing.scope {
        RestrictionScope::Venue => "the halt of all instruments".to_owned(),
        RestrictionScope::Firm(firm) => format!("the operator's kill switch of firm {firm}"),
    };
    let ids = Vec::from_iter(missing.partitions.iter().map(|partition| partition.0));
    writeln!(output, "Warning: partitions {ids:?} have not confirmed {subject}.")
}

fn write_nodes(output: &mut impl Write, status: &ClusterStatus) -> io::Result<()> {
    writeln!(
        output,
        "node  zone  state      pid  memory  leads  orders                 feed                   FIX                    ITCH"
    )?;
    for node in status.nodes.iter().filter(|node| node.state != NodeState::Removed) {
        let NodeReport { id, zone, order_address, feed_address, .. } = node;
        if let Some(error) = &node.error {
            let state = if node.is_down { "down" } else { "unknown" };
            writeln!(output, "{id:>4}  {zone:>4}  {state:<5}  {error}")?;
            continue;
        }
        let has_gateway =
            node.parsed_status.as_ref().is_some_and(|status| status.gateway.is_some());
        let order_address = format_optional(has_gateway.then_some(order_address));
        let fix_address = format_optional(node.fix_address.filter(|_| has_gateway));
        let itch_address = format_optional(node.itch_address);
        let state = if node.state == NodeState::Draining { "drain" } else { "up" };
        let pid = format_optional(node.pid);
        let memory =
            format_optional(node.rss_bytes.map(|bytes| format!("{} MB", bytes / 1_000_000)));
        let led_count =
            status.partitions.iter().filter(|partition| partition.leader == Some(*id)).count();
        writeln!(
            output,
            "{id:>4}  {zone:>4}  {state:<5} {pid:>8} {memory:>7}  {led_count:>5}  {order_address:<21}  {feed_address:<21}  {fix_address:<21}  {itch_address}"
        )?;
    }
    Ok(())
}

/// Writes one line for each node that has several shards.
fn write_shards(output: &mut impl Write, status: &ClusterStatus) -> io::Result<()> {
    let nodes = status.iterate_answers().filter(|(_, node)| node.shards.len() > 1);
    for (index, (report, node)) in nodes.enumerate() {
        if index == 0 {
            writeln!(output, "\nnode  shards")?;
        }
        let shards = Vec::from_iter(node.shards.iter().map(ToString::to_string));
        writeln!(output, "{:>4}  {}", report.id, shards.join("; "))?;
    }
    Ok(())
}

fn write_partitions(output: &mut impl Write, status: &ClusterStatus) -> io::Result<()> {
    writeln!(output, "\npartition  leader  term   committed  lag  survives  replicas")?;
    for partition in &status.partitions {
        let PartitionSummary { id, term, commit_index, replicas, .. } = partition;
        let leader = format_optional(partition.leader);
        let lag = format_optional(replicas.iter().filter_map(|replica| replica.lag).max());
        let (replicas, failure_count) =
            (partition.describe_replicas(), partition.tolerated_failure_count);
        writeln!(
            output,
            "{id:>9}  {leader:>6}  {term:>4}  {commit_index:>10}  {lag:>3}  {failure_count:>8}  {replicas}"
        )?;
    }
    let (control, version) =
        (status.control.describe_replicas(), format_optional(status.get_cluster_version()));
    writeln!(output, "\nControl group (cluster version {version}): {control}")?;
    let trading_count = status.partitions.iter().filter(|partition| partition.is_trading).count();
    let state = match status.partitions.iter().any(|partition| partition.is_unknown) {
        true => "known to be trading",
        false => "trading",
    };
    writeln!(output, "\n{trading_count} of {} partitions are {state}.", status.partitions.len())
}

fn write_tolerance(output: &mut impl Write, status: &ClusterStatus) -> io::Result<()> {
    match status.tolerated_failure_count {
        0 => write!(output, "One more failure can stop a group.")?,
        1 => write!(output, "Every group survives 1 more failure.")?,
        count => write!(output, "Every group survives {count} more failures.")?,
    }
    match &status.stoppable_nodes[..] {
        [] => writeln!(output, " Stop no node and replace no disk."),
        nodes => writeln!(output, " Any one of nodes {nodes:?} can be stopped safely."),
    }
}

/// Writes one line for each cause for which some of `partitions` are not trading.
pub(super) fn write_waits<'a>(
    output: &mut impl Write,
    partitions: impl Iterator<Item = &'a PartitionSummary>,
) -> io::Result<()> {
    let mut waits = BTreeMap::<_, Vec<_>>::new();
    for partition in partitions.filter(|partition| !partition.is_trading && !partition.is_mirroring)
    {
        let cause = match partition.is_unknown {
            true => format!(
                "are unknown from here, because the admin ports of nodes {:?} do not answer",
                partition.list_unreachable_nodes()
            ),
            false => format!("wait for {}", partition.describe_wait()),
        };
        waits.entry(cause).or_default().push(partition.id.0);
    }
    waits.iter().try_for_each(|(cause, ids)| writeln!(output, "Partitions {ids:?} {cause}."))
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".to_owned(), |value| value.to_string())
}

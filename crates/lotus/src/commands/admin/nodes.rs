//! `lotus admin add-node`, `drain`, `undrain`, `remove` and `replace`.

use crate::commands::UsageError;
use crate::commands::init::{create_addresses, resolve_host};
use crate::output::{open_text_output, print_json, print_result};
use anyhow::{Context, Result, anyhow, bail, ensure};
use lotus_admin::{
    ClusterStatus, LocalCluster, NodeAdministration, ReplicaSummary, UnconfirmedCommand,
    load_cluster_config,
};
use lotus_config::{NodeConfig, Role, get_node_file};
use lotus_transport::{GroupId, NodeState};
use lotus_types::NodeId;
use serde_json::json;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const START_TIMEOUT_SECONDS: u64 = 60;
/// How long a node must be down before that refuses a drain.
const DOWN_TIMEOUT_SECONDS: u64 = 3;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a node, which takes its share of the replicas once it runs
    AddNode {
        /// Directory of the cluster
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        #[command(flatten)]
        node: NewNodeArguments,
    },
    /// Move a node's sessions, leaderships and replicas to other nodes
    Drain(NodeArguments),
    /// Give a drained node work again
    Undrain(NodeArguments),
    /// Drain a running or dead node, and take it out of the cluster permanently
    Remove(RemovalArguments),
    /// Add a node with the zone and roles of an old one, and then remove the old one
    Replace {
        #[command(flatten)]
        old: RemovalArguments,
        #[command(flatten)]
        machine: MachineArguments,
    },
}

#[derive(clap::Args)]
pub struct NodeArguments {
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The id of the node
    node: u16,
    /// How long to wait. The cluster continues afterwards, and the command can be repeated
    #[arg(long = "timeout", value_name = "SECONDS", default_value_t = 3600)]
    timeout_seconds: u64,
}

#[derive(clap::Args)]
pub struct RemovalArguments {
    #[command(flatten)]
    target: NodeArguments,
    /// Do not wait until the new replicas hold the node's history. What only this node has is lost
    #[arg(long = "accept-data-loss")]
    accepts_data_loss: bool,
}

#[derive(clap::Args)]
pub struct MachineArguments {
    /// Address or name of the new node's machine. Without it, the node starts here on loopback
    #[arg(long)]
    host: Option<String>,
    /// First of the new node's ports, as for `lotus init`
    #[arg(long, value_name = "PORT", default_value_t = 7000, requires = "host")]
    base_port: u16,
}

#[derive(clap::Args)]
pub struct NewNodeArguments {
    #[command(flatten)]
    machine: MachineArguments,
    /// Failure domain [default: the zone with the fewest matching nodes]
    #[arg(long, value_name = "N")]
    zone: Option<u16>,
    /// `matching` or `gateway` [default: both]
    #[arg(long = "role", value_name = "ROLE", value_delimiter = ',', value_parser = parse_role)]
    roles: Vec<Role>,
    #[arg(skip)]
    replaced_node: Option<u16>,
}

fn parse_role(text: &str) -> serde_json::Result<Role> {
    serde_json::from_value(text.trim().to_lowercase().into())
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::AddNode { directory, node } => {
            let mut cluster = open_cluster(&directory)?;
            let lock = lock_cluster(&mut cluster)?;
            let registration = register_node(&mut cluster, &node)?;
            drop(lock);
            start_added_node(&mut cluster, &directory, &node, registration).map(drop)
        }
        Command::Drain(arguments) => drain_node(&mut open_node(&arguments)?, &arguments),
        Command::Undrain(arguments) => {
            open_node(&arguments)?.set_node_state(arguments.node, NodeState::Active)?;
            print_state(arguments.node, "active", ".")
        }
        Command::Remove(arguments) => {
            let mut cluster = open_cluster(&arguments.target.directory)?;
            if complete_removal(&mut cluster, arguments.target.node)? {
                return Ok(());
            }
            find_member(&cluster, arguments.target.node)?;
            remove_node(&mut cluster, &arguments)
        }
        Command::Replace { old, machine } => replace_node(&old, machine),
    }
}

pub fn open_cluster(directory: &Path) -> Result<NodeAdministration> {
    Ok(NodeAdministration::new(load_cluster_config(directory)?))
}

fn open_node(arguments: &NodeArguments) -> Result<NodeAdministration> {
    let cluster = open_cluster(&arguments.directory)?;
    find_member(&cluster, arguments.node).map(|_| cluster)
}

pub(super) fn find_member(cluster: &NodeAdministration, id: u16) -> Result<NodeConfig> {
    let node = cluster.list_nodes().into_iter().find(|node| node.id == id && !node.removed);
    node.ok_or_else(|| UsageError(format!("the cluster has no node {id}")).into())
}

/// A node that the cluster knows, and the reservation of its loopback ports.
pub type Registration = (NodeConfig, Option<std::net::UdpSocket>);

pub fn register_node(
    cluster: &mut NodeAdministration,
    NewNodeArguments { machine, zone, roles, replaced_node }: &NewNodeArguments,
) -> Result<Registration> {
    let (addresses, reservation) = match &machine.host {
        Some(host) => (create_addresses(resolve_host(host)?, machine.base_port, 0)?, None),
        None => lotus_admin::reserve_addresses().map(|(ports, socket)| (ports, Some(socket)))?,
    };
    Ok((cluster.add_node(addresses, *zone, roles, *replaced_node)?, reservation))
}

fn lock_cluster(cluster: &mut NodeAdministration) -> Result<std::fs::File> {
    let lock = cluster.lock_directory()?;
    // The previous holder may have added a node.
    *cluster = NodeAdministration::new(cluster.config.clone());
    Ok(lock)
}

/// Completes the removal of a node that the cluster has removed, but the cluster file has not.
/// Returns false for any other node.
fn complete_removal(cluster: &mut NodeAdministration, node: u16) -> Result<bool> {
    let is_removed =
        find_member(cluster, node).is_err() && cluster.store_missing_removals()?.contains(&node);
    if is_removed {
        print_state(node, "removed", ".")?;
    }
    Ok(is_removed)
}

/// Starts a local node, or prints the command that starts a remote one. Returns its id.
pub fn start_added_node(
    cluster: &mut NodeAdministration,
    directory: &Path,
    NewNodeArguments { machine, .. }: &NewNodeArguments,
    (node, _reservation): Registration,
) -> Result<u16> {
    let (id, mut output) = (node.id, open_text_output());
    print_json(json!({ "node": id, "state": "added", "config": node }))?;
    writeln!(output, "Added node {id} in zone {}.", node.zone)?;
    cluster.config.issue_missing_certificate(&node).with_context(|| {
        let host = node.peer_address.ip();
        format!("node {id} needs the files of `lotus certificate --node {id} --host {host}`")
    })?;
    if let Some(host) = &machine.host {
        let (file, directory) = (get_node_file(directory, id), directory.display());
        let file = file.display();
        writeln!(output, "With {directory} on {host}, run there:\n  lotus node --config {file}")?;
    } else {
        let processes = LocalCluster::open(directory)?;
        processes.start_node(id)?;
        processes.detach()?;
        wait_until(cluster, START_TIMEOUT_SECONDS, |status| {
            check_answer(status, id).or_else(|error| match processes.find_pid(id)? {
                Some(_) => Err(error),
                None => Ok(()),
            })
        })?;
        processes.check_running(id)?;
        writeln!(output, "Node {id} is running.")?;
    }
    Ok(id)
}

fn check_answer(status: &ClusterStatus, id: u16) -> Result<()> {
    let has_answered = status.nodes.get(usize::from(id)).is_some_and(|node| node.error.is_none());
    ensure!(has_answered, "node {id} has not started");
    Ok(())
}

/// Fails if the replicas of `node` would move, but a node that is down or whose disk has stalled
/// prevents that from finishing. Their groups would keep four voters, and so need every running one.
/// `stalled_nodes` adds to those that `status` shows.
fn check_destinations(
    status: &ClusterStatus,
    node: NodeId,
    stalled_nodes: &[NodeId],
) -> Result<()> {
    let placement = &status.layout.placement;
    let is_usable = |&target: &NodeId| {
        placement.get_node_state(target) == NodeState::Active
            && !status.is_node_down(target)
            && !status.is_disk_stalled(target)
            && !stalled_nodes.contains(&target)
    };
    let targets = Vec::from_iter(placement.iterate_nodes().filter(is_usable));
    if !placement.is_replaceable(node) {
        return Ok(());
    }
    for group in placement.iterate_groups().filter(|&id| placement.get_voters(id).contains(&node)) {
        let voters = placement.get_voters(group);
        // Replacing a dead voter takes no running one from its group.
        let is_healing = is_healing(status, voters, node);
        for &voter in voters {
            let has_target =
                targets.iter().any(|&target| placement.can_replace(group, voter, target));
            ensure!(
                has_target || voter != node,
                "every node that could take its replicas is down or has a stalled disk"
            );
            // The planner replaces a dead voter by itself, but a stalled one only once it drains.
            ensure!(
                voter == node || !status.is_disk_stalled(voter),
                "the disk of node {voter}, which shares partition {} with it, is full or has \
                 stalled; repair or replace node {voter} first",
                group.0
            );
            ensure!(
                has_target || is_healing || !status.is_node_down(voter),
                "node {voter}, which shares partition {} with it, is down; start node {voter}, or add a \
                 node to its zone",
                group.0
            );
        }
    }
    Ok(())
}

fn replace_node(old: &RemovalArguments, machine: MachineArguments) -> Result<()> {
    let NodeArguments { ref directory, node, timeout_seconds } = old.target;
    let mut cluster = open_cluster(directory)?;
    // A local node gets new ports each time, so its address cannot identify a repetition.
    let command = UnconfirmedCommand::new(&cluster.config, &format!("replace-{node}"));
    let find_added_node = |cluster: &NodeAdministration| {
        command.read_parameters().map(|id| find_member(cluster, id?).ok())
    };
    let added_node = find_added_node(&cluster)?;
    let recorded_id = added_node.as_ref().map(|added| added.id);
    // Without `added_node`, a removal was that of another command, and replaced nothing.
    if added_node.is_some() && complete_removal(&mut cluster, node)? {
        return command.confirm_command();
    }
    let NodeConfig { zone, roles, .. } = find_member(&cluster, node)?;
    let host = machine.host.as_deref().map(resolve_host).transpose()?;
    let has_address = |added: &NodeConfig| {
        host.is_none_or(|ip| added.peer_address == (ip, machine.base_port).into())
    };
    let added_node = added_node.filter(has_address).map(|added| added.id);
    let new = NewNodeArguments { machine, zone: Some(zone), roles, replaced_node: Some(node) };
    let id = match added_node {
        Some(id) if check_answer(&cluster.status, id).is_ok() => id,
        _ => {
            let lock = lock_cluster(&mut cluster)?;
            ensure!(
                find_added_node(&cluster)?.is_none_or(|added| Some(added.id) == recorded_id)
                    && find_member(&cluster, node).is_ok(),
                "nothing was changed; another command is replacing or has removed node {node}"
            );
            let registration = match added_node {
                Some(id) if host.is_none() => (find_member(&cluster, id)?, None),
                _ => register_node(&mut cluster, &new)?,
            };
            // A node that this command registered but did not record has never run.
            let id = registration.0.id;
            let has_replicas =
                cluster.status.layout.iterate_hosted_groups(NodeId(id)).next().is_some();
            ensure!(
                added_node == Some(id) || !has_replicas,
                "--host and --base-port name node {id}, which holds replicas; remove that node \
                 first, or use other ports"
            );
            command.write_parameters(&id)?;
            drop(lock);
            // Healing would otherwise give the new node the replicas of any dead one.
            if is_one_of_several_dead_voters(&cluster.status, NodeId(node)) {
                cluster.set_node_state(node, NodeState::Draining)?;
            }
            start_added_node(&mut cluster, directory, &new, registration)?
        }
    };
    wait_until(&mut cluster, timeout_seconds, |status| check_answer(status, id))?;
    remove_node(&mut cluster, old)?;
    command.confirm_command()
}

/// Returns whether `node` is down, and so is another voter of a partition whose majority runs.
fn is_one_of_several_dead_voters(status: &ClusterStatus, node: NodeId) -> bool {
    let placement = &status.layout.placement;
    let mut groups = placement.iterate_groups().map(|group| placement.get_voters(group));
    groups.any(|voters| is_healing(status, voters, node) && count_down_nodes(status, voters) > 1)
}

/// Returns whether `node` is a voter that is down while a majority of `voters` runs.
fn is_healing(status: &ClusterStatus, voters: &[NodeId], node: NodeId) -> bool {
    voters.contains(&node)
        && status.is_node_down(node)
        && 2 * count_down_nodes(status, voters) < voters.len()
}

fn count_down_nodes(status: &ClusterStatus, nodes: &[NodeId]) -> usize {
    nodes.iter().filter(|&&node| status.is_node_down(node)).count()
}

fn start_drain(cluster: &mut NodeAdministration, node: NodeId) -> Result<()> {
    let placement = &cluster.status.layout.placement;
    let starts_moves =
        placement.get_node_state(node) == NodeState::Active && placement.is_replaceable(node);
    let stalled_nodes = if starts_moves { cluster.probe_disks() } else { Vec::new() };
    wait_until(cluster, DOWN_TIMEOUT_SECONDS, |status| {
        check_destinations(status, node, &stalled_nodes)
    })
    .with_context(|| format!("refusing to drain node {node}"))?;
    cluster.set_node_state(node.0, NodeState::Draining)
}

fn drain_node(cluster: &mut NodeAdministration, arguments: &NodeArguments) -> Result<()> {
    let node = NodeId(arguments.node);
    start_drain(cluster, node)?;
    let is_replaceable = cluster.status.layout.placement.is_replaceable(node);
    wait_for_moves(cluster, arguments, |status| {
        check_backfills(status, node)?;
        status.check_drained(node).map_err(|error| match find_blocking_node(status, node) {
            Some(other) => anyhow!("{error}, and node {other} is down; start or replace that too"),
            None => error,
        })
    })?;
    let remark = match is_replaceable {
        true => "",
        false => " It keeps its replicas, because no other active node is in a suitable zone.",
    };
    print_state(node.0, "drained", &format!(".{remark}"))
}

fn remove_node(cluster: &mut NodeAdministration, removal: &RemovalArguments) -> Result<()> {
    let arguments = &removal.target;
    let (node, placement) = (NodeId(arguments.node), &cluster.status.layout.placement);
    ensure!(
        placement.is_replaceable(node),
        "no active node can take the replicas of node {node}; add a node to its zone first, or \
         use `lotus admin replace`"
    );
    if removal.accepts_data_loss {
        start_drain(cluster, node)?;
        wait_for_moves(cluster, arguments, |status| check_votes_moved(status, node))?;
        cluster.discard_retiring_replicas(node.0)?;
    }
    drain_node(cluster, arguments)?;
    cluster.set_node_state(node.0, NodeState::Removed)?;
    print_state(node.0, "removed", ", and stops if it is running.")
}

/// Polls until `check` succeeds. Fails at once if a diverged replica blocks a move from the node,
/// or if its drain is canceled.
fn wait_for_moves(
    cluster: &mut NodeAdministration,
    arguments: &NodeArguments,
    check: impl Fn(&ClusterStatus) -> Result<()>,
) -> Result<()> {
    let node = NodeId(arguments.node);
    let check_obstacles = |status: &ClusterStatus| {
        let is_active = status.layout.placement.get_node_state(node) == NodeState::Active;
        ensure!(!is_active, "another command has undrained node {node}");
        status.check_divergence(node)
    };
    wait_until(cluster, arguments.timeout_seconds, |status| {
        check_obstacles(status).map_or(Ok(()), |()| check(status))
    })?;
    check(&cluster.status).or_else(|_| check_obstacles(&cluster.status))
}

/// Fails while `node` is a target voter of a group, or a member in the view of its leader.
fn check_votes_moved(status: &ClusterStatus, node: NodeId) -> Result<()> {
    for group in status.iterate_groups() {
        let replica = group.replicas.iter().find(|replica| replica.node == node.0);
        let has_left = replica.is_none_or(|replica| replica.is_retiring && group.is_settled);
        ensure!(has_left, group.describe_group());
    }
    Ok(())
}

/// Fails while `node` keeps a retiring replica for a target voter that lacks history.
fn check_backfills(status: &ClusterStatus, node: NodeId) -> Result<()> {
    for group in status.iterate_groups() {
        let is_kept = |replica: &ReplicaSummary| replica.node == node.0 && replica.is_retiring;
        let has_gap =
            |replica: &ReplicaSummary| !replica.is_retiring && replica.missing_entry_count > 0;
        let has_source = group.replicas.iter().any(ReplicaSummary::is_ready);
        let remark = (!has_source).then_some(node).map_or(String::new(), |node| {
            format!(
                "; node {node} may hold the last copy, so start it, or give that history up with \
                 `lotus admin remove {node} --accept-data-loss`"
            )
        });
        let is_waiting = group.replicas.iter().any(is_kept) && group.replicas.iter().any(has_gap);
        ensure!(!is_waiting, "{}{remark}", group.describe_group());
    }
    Ok(())
}

/// Returns a target voter that is down, in a group in which `node` keeps a retiring replica.
fn find_blocking_node(status: &ClusterStatus, node: NodeId) -> Option<NodeId> {
    let retiring_replicas = status.layout.retiring_replicas.iter().filter(|it| it.1 == node);
    let mut voters =
        retiring_replicas.flat_map(|&(id, _)| status.layout.placement.get_voters(GroupId(id)));
    voters.find(|&&voter| status.is_node_down(voter)).copied()
}

fn print_state(node: u16, state: &str, suffix: &str) -> Result<()> {
    print_result(format!("Node {node} is {state}{suffix}"), json!({ "node": node, "state": state }))
}

/// Polls until `check` succeeds. Prints each new cause of its failure to standard error.
pub(super) fn wait_until(
    cluster: &mut NodeAdministration,
    timeout_seconds: u64,
    check: impl Fn(&ClusterStatus) -> Result<()>,
) -> Result<()> {
    let (start, mut last_cause) = (Instant::now(), String::new());
    loop {
        let result = cluster.refresh().and_then(|()| check(&cluster.status));
        let Err(cause) = result.map_err(|error| format!("{error:#}")) else {
            return Ok(());
        };
        if start.elapsed().as_secs() >= timeout_seconds {
            bail!("after {timeout_seconds} s, {cause}");
        } else if cause != last_cause {
            writeln!(io::stderr(), "Waiting: {cause}")?;
            last_cause = cause;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

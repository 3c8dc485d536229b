//! `lotus admin rolling-restart`.

use super::nodes::{find_member, open_cluster, wait_until};
use super::stalled_replicas::StalledReplicas;
use crate::output::print_result;
use anyhow::{Context, Result, anyhow, bail, ensure};
use lotus_admin::{
    AdminClient, ClusterStatus, NodeAdministration, PartitionSummary, RelayedLink, ReplicaSummary,
};
use lotus_config::{ClusterConfig, NodeConfig};
use lotus_journal::DiskLevel;
use lotus_transport::REPLICATION_FACTOR;
use lotus_types::NodeId;
use serde_json::json;
use std::cmp::Reverse;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

/// Restart the nodes one at a time, which also starts a newly installed binary
///
/// A node restarts only while every other replica of each of its groups is ready. Otherwise the group
/// would lose its quorum, or the restarted replica would wait for a missing one. A group of five may
/// have one node down, which is skipped.
#[derive(clap::Args)]
pub struct Arguments {
    /// Only this node; repeatable. The default is every node that runs
    #[arg(long = "node", value_name = "N")]
    nodes: Vec<u16>,
    /// Confirm that the --command of a killed rolling restart can no longer stop a node
    #[arg(long)]
    earlier_command_has_ended: bool,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args)]
pub struct Options {
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    pub directory: PathBuf,
    /// Shell command that restarts node $LOTUS_NODE on $LOTUS_HOST. By default a node restarts itself
    #[arg(long)]
    command: Option<String>,
    /// How long to wait for each node
    #[arg(long = "timeout", value_name = "SECONDS", default_value_t = 600)]
    timeout_seconds: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The node's own replicas may lag, because no quorum depends on them.
    BeforeStop,
    AfterStart,
}

pub fn run(Arguments { nodes, earlier_command_has_ended, options }: Arguments) -> Result<()> {
    if earlier_command_has_ended {
        lotus_admin::unpin_restart_lease(&open_cluster(&options.directory)?.config)?;
    }
    restart_cluster(&options, &nodes)
}

/// Restarts the nodes `ids`, or all that run if there are none.
pub(super) fn restart_cluster(options: &Options, ids: &[u16]) -> Result<()> {
    let &Options { ref directory, ref command, timeout_seconds } = options;
    let mut cluster = open_cluster(directory)?;
    let mut nodes: Vec<_> = match ids.is_empty() {
        true => cluster.list_nodes().into_iter().filter(|node| !node.removed).collect(),
        false => ids.iter().map(|&id| find_member(&cluster, id)).collect::<Result<Vec<_>>>()?,
    };
    // A restart can free a full disk, for which the other nodes would wait.
    nodes.sort_by_key(|node| Reverse(get_disk_level(&cluster.status, node.id).max(DiskLevel::Low)));
    for node in &nodes {
        check_redundancy(&cluster.status, node.id)?;
    }
    let has_answer = cluster.status.iterate_answers().next().is_some();
    let is_skipped = |node: &mut NodeConfig| {
        ids.is_empty() && has_answer && cluster.status.nodes[usize::from(node.id)].is_down
    };
    let skipped_nodes = Vec::from_iter(nodes.extract_if(.., is_skipped));
    nodes.iter().try_for_each(|node| check_start(&cluster, node))?;
    let (config, timeout) = (cluster.config.clone(), Duration::from_secs(timeout_seconds));
    while !nodes.is_empty() {
        repeat_until_timeout(timeout_seconds, |_| {
            let count = lotus_admin::run_with_restart_lease(&config, timeout, |renew_lease| {
                restart_nodes(
                    &mut cluster,
                    &mut nodes,
                    command.as_deref(),
                    timeout_seconds,
                    renew_lease,
                )
            })?;
            nodes.drain(..count);
            Ok((count == 0).then(|| anyhow!("another rolling restart may have taken the lease")))
        })?;
    }
    skipped_nodes.iter().try_for_each(|NodeConfig { id, .. }| {
        print_result(
            format!("Skipped node {id}, which is down."),
            json!({ "node": id, "state": "down" }),
        )
    })
}

/// Returns how many of `nodes` it has restarted. That is all of them, unless it loses the lease.
/// It moves the restarted ones to the start.
fn restart_nodes(
    cluster: &mut NodeAdministration,
    nodes: &mut [NodeConfig],
    command: Option<&str>,
    timeout_seconds: u64,
    renew_lease: &dyn Fn() -> Option<u64>,
) -> Result<usize> {
    let stalls = &StalledReplicas::default();
    for index in 0..nodes.len() {
        check_redundancy(&cluster.status, nodes[index].id)?;
        let offset = wait_until_stoppable(cluster, stalls, &nodes[index..], timeout_seconds)?;
        nodes[index..=index + offset].rotate_right(1);
        let (node, id) = (&nodes[index], nodes[index].id);
        let get_incarnation = |status: &ClusterStatus| {
            Some(status.nodes.get(usize::from(id))?.parsed_status.as_ref()?.membership.incarnation)
        };
        let incarnation = get_incarnation(&cluster.status);
        check_start(cluster, node)?;
        let Some(command_id) = renew_lease() else { return Ok(index) };
        if !restart_node(&cluster.config, node, command, command_id)? {
            return Ok(index);
        }
        let config = cluster.config.clone();
        wait_until(cluster, timeout_seconds, |status| {
            if status.iterate_answers().any(|(_, answer)| answer.is_waiting_for_site) {
                lotus_admin::SiteView::fetch(&config)?.relay_confirmation(&config)?;
                bail!("a node waits for the other site's answer, or for `lotus standby resume`");
            }
            let is_new = get_incarnation(status).is_some_and(|actual| Some(actual) != incarnation);
            ensure!(is_new, "node {id} has not restarted");
            check_readiness(status, stalls, id, Stage::AfterStart)
        })?;
        // Otherwise leaderships accumulate on a few nodes. Going on without them is safe.
        let return_seconds = 2 * cluster.config.settings.leader_return_delay.as_secs() + 1;
        let _ = wait_until(cluster, return_seconds.min(timeout_seconds), |status| {
            let is_displaced = |it: &PartitionSummary| {
                let can_lead = !status.is_disk_full(id) && !status.depends_on_full_disks(it);
                it.replicas[0].node == id && it.leader != Some(id) && can_lead
            };
            ensure!(!status.partitions.iter().any(is_displaced), "node {id} does not lead yet");
            Ok(())
        });
        print_result(format!("Restarted node {id}."), json!({ "node": id, "state": "restarted" }))?;
    }
    Ok(nodes.len())
}

/// Returns the index of one of `nodes`, once the status directly after a probe of the disks allows
/// stopping it. An idle disk can start to hang during any wait, which only another probe shows.
fn wait_until_stoppable(
    cluster: &mut NodeAdministration,
    stalls: &StalledReplicas,
    nodes: &[NodeConfig],
    timeout_seconds: u64,
) -> Result<usize> {
    let check_node = |status: &ClusterStatus, node| {
        check_readiness(status, stalls, node, Stage::BeforeStop)?;
        check_peer_disks(status, node, |peer| status.is_disk_stalled(peer))?;
        status.check_links(node)?;
        check_quorums(status, node)
    };
    // The first node would wait for ever for a stalled replica on a later one.
    let select_node = |status: &ClusterStatus| {
        check_node(status, nodes[0].id).map(|()| 0).or_else(|cause| {
            let stalled_replicas = stalls.list_replicas(status);
            let can_go_first = |node: &NodeConfig| {
                stalled_replicas.iter().any(|&(_, id)| id == node.id)
                    && check_redundancy(status, node.id).is_ok()
                    && check_node(status, node.id).is_ok()
            };
            nodes.iter().position(can_go_first).ok_or(cause)
        })
    };
    let mut index = 0;
    repeat_until_timeout(timeout_seconds, |get_remaining_seconds| {
        let failed_nodes = cluster.probe_disks();
        let result = cluster.refresh().and_then(|()| select_node(&cluster.status));
        index = *result.as_ref().unwrap_or(&0);
        check_peer_disks(&cluster.status, nodes[index].id, |peer| failed_nodes.contains(&peer))?;
        if result.is_err() {
            wait_until(cluster, get_remaining_seconds(), |status| select_node(status).map(drop))?;
        }
        Ok(result.err())
    })?;
    Ok(index)
}

/// Repeats `attempt` while it returns a cause for that. It can ask for the remaining seconds.
fn repeat_until_timeout(
    timeout_seconds: u64,
    mut attempt: impl FnMut(&dyn Fn() -> u64) -> Result<Option<anyhow::Error>>,
) -> Result<()> {
    let start = Instant::now();
    let get_remaining_seconds = || timeout_seconds.saturating_sub(start.elapsed().as_secs());
    while let Some(cause) = attempt(&get_remaining_seconds)? {
        ensure!(get_remaining_seconds() > 0, "after {timeout_seconds} s, {cause:#}");
    }
    Ok(())
}

fn check_start(cluster: &NodeAdministration, node: &NodeConfig) -> Result<()> {
    (AdminClient::for_cluster(&cluster.config, node.admin_address).get_json::<()>("/restart"))
        .with_context(|| {
            format!("refusing to stop node {}, which might not start again", node.id)
        })?;
    cluster.check_stored_secrets(node.id)
}

/// Returns false if the node has refused, because `command_id` no longer has its lease.
fn restart_node(
    config: &ClusterConfig,
    node: &NodeConfig,
    command: Option<&str>,
    command_id: u64,
) -> Result<bool> {
    let Some(command) = command else {
        return request_restart(&AdminClient::for_cluster(config, node.admin_address), command_id);
    };
    lotus_admin::run_stop_command(config, command_id, || {
        run_node_command("--command", command, node)
    })
}

/// A node can end before it has sent its answer. The caller's wait for a new incarnation decides then.
fn request_restart(client: &AdminClient, command_id: u64) -> Result<bool> {
    use std::io::{Error, ErrorKind};
    let is_closed = |cause: &Error| {
        matches!(cause.kind(), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset)
    };
    match client.post_json::<Option<bool>>("/restart", &command_id) {
        Err(error) if error.downcast_ref().is_some_and(is_closed) => Ok(true),
        // A node of release 0.4.0 ignores the id, and answers with null.
        result => Ok(result?.unwrap_or(true)),
    }
}

/// Runs the shell `command` of `option` for `node`.
pub(super) fn run_node_command(option: &str, command: &str, node: &NodeConfig) -> Result<()> {
    let mut shell = Command::new("sh");
    shell.args(["-c", command]).env("LOTUS_NODE", node.id.to_string());
    let status = shell.env("LOTUS_HOST", node.peer_address.ip().to_string()).status();
    let status = status.context("cannot run sh")?;
    ensure!(status.success(), "{option} failed for node {} ({status})", node.id);
    Ok(())
}

fn iterate_groups(status: &ClusterStatus, node: u16) -> impl Iterator<Item = &PartitionSummary> {
    status
        .iterate_groups()
        .filter(move |group| group.replicas.iter().any(|replica| replica.node == node))
}

/// Returns whether three replicas remain if one more stops, or else none is down. Those three are a
/// quorum, and take the stopped one back even if its machine reboots.
fn has_enough_replicas(group: &PartitionSummary) -> bool {
    let target_count = group.replicas.iter().filter(|replica| !replica.is_retiring).count();
    let max_down_count = target_count.saturating_sub(REPLICATION_FACTOR + 1);
    group.replicas.len() >= REPLICATION_FACTOR
        && group.list_unreachable_nodes().len() <= max_down_count
}

/// Fails for a cause that waiting does not remove.
fn check_redundancy(status: &ClusterStatus, node: u16) -> Result<()> {
    iterate_groups(status, node).try_for_each(|group| {
        ensure!(
            has_enough_replicas(group),
            "refusing to restart node {node}, which could cost a group its quorum or leave its \
             Recovery waiting: {}",
            group.describe_group()
        );
        Ok(())
    })
}

/// Fails if another node of a group of `node` `has_hung_disk`. An idle replica on it looks ready.
fn check_peer_disks(
    status: &ClusterStatus,
    node: u16,
    has_hung_disk: impl Fn(NodeId) -> bool,
) -> Result<()> {
    let peers = iterate_groups(status, node).flat_map(|group| &group.replicas).map(|it| it.node);
    for peer in peers.filter(|&peer| peer != node && !status.is_disk_full(peer)) {
        ensure!(
            !has_hung_disk(NodeId(peer)),
            "the disk of node {peer} stalled, and it shares a group with node {node}"
        );
    }
    Ok(())
}

/// Fails if two other replicas of `group` reach each other within `order_deadline` only through
/// `node`.
fn check_relays(group: &PartitionSummary, node: u16) -> Result<()> {
    match group.relayed_links.iter().find(|link| link.relay == node) {
        Some(RelayedLink { nodes: [first, second], .. }) => bail!(
            "node {node} relays the link between nodes {first} and {second}, whose direct path is \
             cut or slower than order_deadline"
        ),
        None => Ok(()),
    }
}

fn get_disk_level(status: &ClusterStatus, node: u16) -> DiskLevel {
    let answer = status.nodes.get(usize::from(node)).and_then(|it| it.parsed_status.as_ref());
    answer.map_or(DiskLevel::Normal, |answer| answer.disk.level)
}

/// Fails if a partition that accepts orders would depend on a critical disk without `node`.
fn check_quorums(status: &ClusterStatus, node: u16) -> Result<()> {
    let is_critical = |it: &ReplicaSummary| get_disk_level(status, it.node) == DiskLevel::Critical;
    let mut groups = (status.partitions.iter())
        .filter(|group| group.is_trading && group.replicas.iter().any(is_critical));
    groups.try_for_each(|group| {
        ensure!(
            group.has_quorum_without(node),
            "without node {node}, no quorum with free and working disks remains: {}",
            group.describe_group()
        );
        Ok(())
    })
}

fn check_readiness(
    status: &ClusterStatus,
    stalls: &StalledReplicas,
    node: u16,
    stage: Stage,
) -> Result<()> {
    let stalled_replicas = stalls.list_replicas(status);
    let has_stalled_replica = stalled_replicas.iter().any(|&(_, id)| id == node);
    let is_ready = |replica: &ReplicaSummary| {
        let may_lag = stage == Stage::BeforeStop && replica.node == node;
        let is_full = replica.node == node && status.is_disk_full(node);
        (replica.is_ready()
            || is_full
            || (may_lag && ["lagging", "output_differs"].contains(&&*replica.state)))
            && !replica.is_retiring
    };
    iterate_groups(status, node).try_for_each(|group| {
        // Such a group has stopped already, and only a restart can apply `archive_directory`.
        if status.depends_on_full_disks(group) {
            return Ok(());
        }
        // Stalled replicas restart one at a time, and each must be repaired by that.
        let is_stalled = |node| stalled_replicas.contains(&(group.id, node));
        let has_ready_peer = group.replicas.iter().any(|it| it.node != node && it.is_ready());
        let excuses_stalls = match stage {
            // Two nodes with stalled replicas of different partitions must not wait for each other.
            Stage::BeforeStop => is_stalled(node) || has_stalled_replica && has_ready_peer,
            Stage::AfterStart => !is_stalled(node),
        };
        let is_ready = |replica: &ReplicaSummary| {
            let is_spare =
                replica.state == "unreachable" && replica.node != node && !replica.is_retiring;
            is_ready(replica)
                || (excuses_stalls && is_stalled(replica.node) && !replica.is_retiring)
                || (is_spare && has_enough_replicas(group))
        };
        let mut blocking_replicas = group.replicas.iter().filter(|replica| !is_ready(replica));
        let remark = match blocking_replicas.any(|replica| status.is_disk_full(replica.node)) {
            true => "; free the full disk, with `lotus admin cut-journal` if no day has closed",
            false => "",
        };
        ensure!(
            (group.leader.is_some() || excuses_stalls && is_stalled(node))
                && group.replicas.iter().all(is_ready),
            "{}{remark}",
            group.describe_group()
        );
        check_relays(group, node)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn awaits_the_restart_of_a_node_that_ends_before_its_answer() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let secret = "00".repeat(32).parse().unwrap();
        let client = AdminClient::new(listener.local_addr().unwrap(), secret, Default::default());
        let node = std::thread::spawn(move || {
            let (mut connection, _) = listener.accept().unwrap();
            connection.shutdown(std::net::Shutdown::Write).unwrap();
            std::io::copy(&mut connection, &mut std::io::sink()).ok();
        });

        assert!(request_restart(&client, 1).unwrap());

        node.join().unwrap();
        assert!(request_restart(&client, 1).is_err(), "a refused connection restarts nothing");
    }

    #[test]
    fn stops_at_the_timeout_if_each_probe_fails_and_each_wait_succeeds() {
        for (timeout_seconds, expected) in [(0, Some("after 0 s, stalled")), (u64::MAX, None)] {
            let mut causes = (0..3).map(|_| anyhow::anyhow!("stalled"));

            let result = repeat_until_timeout(timeout_seconds, |_| Ok(causes.next()));

            assert_eq!(result.err().map(|error| error.to_string()).as_deref(), expected);
        }
    }
}

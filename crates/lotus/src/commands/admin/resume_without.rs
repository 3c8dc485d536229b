//! `lotus admin resume-without`.

use crate::commands::UsageError;
use crate::output::{open_text_output, print_json};
use anyhow::{Result, bail, ensure};
use lotus_admin::{
    AdminClient, ClusterStatus, FenceTerms, PartitionSummary, ReplicaSummary, load_cluster_config,
};
use lotus_config::ClusterConfig;
use serde_json::json;
use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Restarted nodes wait this long, in election timeouts, for the others' committed positions.
const EVIDENCE_TIMEOUT_COUNT: u32 = 6;

const WARNING: &str = "\
A restarted replica cannot tell whether its disk is current, so it waits for every other replica. Nothing
is lost by resuming if no running node's data directory was restored from a copy or a snapshot. If one
was, orders that only it and the absent nodes had acknowledged are lost. The same holds for a clone of a
machine, until the original has been erased or rebooted.
The absent nodes can return with their disks, whether they were stopped or cut off.";

/// Resume the groups that wait for stopped nodes after a restart, without closing the market
///
/// Without --disks-are-current it only shows the groups that would resume.
#[derive(clap::Args)]
pub struct Arguments {
    /// The nodes that stay down or cut off
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<u16>,
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Confirm that no running node's data directory was restored from a copy or a snapshot, or came with a
    /// clone of a machine that has not rebooted since
    #[arg(long)]
    disks_are_current: bool,
    /// Confirm that each machine from which a running node has moved has since been erased or rebooted
    #[arg(long)]
    old_machines_are_erased: bool,
    /// How long to wait until the groups have a leader
    #[arg(long = "timeout", value_name = "SECONDS", default_value_t = 60)]
    timeout_seconds: u64,
}

impl Arguments {
    /// Returns whether `replica` is in Recovery, and waits only for the absent nodes.
    fn is_resumable(&self, replica: &ReplicaSummary) -> bool {
        replica.can_resume_without
            && !self.nodes.contains(&replica.node)
            && replica.waiting_for.iter().all(|it| self.nodes.contains(it))
    }

    /// Returns the groups that have a replica on an absent node, and no leader or a resumable replica.
    fn list_waiting_groups<'a>(&self, status: &'a ClusterStatus) -> Vec<&'a PartitionSummary> {
        let is_waiting = |group: &&PartitionSummary| {
            group.replicas.iter().any(|replica| self.nodes.contains(&replica.node))
                && (group.leader.is_none() || group.replicas.iter().any(|it| self.is_resumable(it)))
        };
        status.iterate_groups().filter(is_waiting).collect()
    }

    fn check_absence(&self, status: &ClusterStatus) -> Result<()> {
        for &id in &self.nodes {
            if usize::from(id) >= status.nodes.len() {
                bail!(UsageError(format!("the cluster has no node {id}")));
            }
            // The named nodes can be cut off together.
            let others = status.iterate_answers().filter(|(it, _)| !self.nodes.contains(&it.id));
            let mut links = others.flat_map(|(_, it)| &it.membership.links);
            let is_linked = links.any(|it| it.node.0 == id && it.is_connected && !it.is_suspected);
            ensure!(!is_linked, "node {id} is running; nothing was changed");
        }
        Ok(())
    }

    /// Fails if a replica would resume whose earlier machine an absent node may still vouch for.
    fn check_moves(&self, groups: &[&PartitionSummary]) -> Result<()> {
        let mut replicas = groups.iter().flat_map(|group| &group.replicas);
        match replicas.find(|replica| replica.has_moved && self.is_resumable(replica)) {
            Some(ReplicaSummary { node, .. }) if !self.old_machines_are_erased => {
                bail!(UsageError(format!(
                    "the data of node {node} last ran on another machine, at another path, in another copy \
                     or under an earlier release, or its machine has rebooted and has no /etc/machine-id \
                     of its own. If node {node} started from a copy there again, the absent nodes would \
                     accept that as current, and acknowledged orders would be lost. Delete any such copy \
                     or reboot its machine, and then add --old-machines-are-erased"
                )))
            }
            _ => Ok(()),
        }
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let config = load_cluster_config(&arguments.directory)?;
    let status = ClusterStatus::fetch(&config, STATUS_TIMEOUT);
    ensure!(status.iterate_answers().next().is_some(), "no node of the cluster answers");
    status.check_recoveries()?;
    arguments.check_absence(&status)?;
    let (groups, mut output) = (arguments.list_waiting_groups(&status), open_text_output());
    for group in &groups {
        writeln!(output, "Waiting: {}.", group.describe_group())?;
    }
    if !groups.is_empty() && !arguments.disks_are_current {
        writeln!(output, "{WARNING}")?;
        bail!(UsageError("nothing was changed; to proceed, add --disks-are-current".to_owned()));
    }
    let ids = resume_groups(&config, arguments, status)?;
    writeln!(output, "No group waits for nodes {:?}.", arguments.nodes)?;
    print_json(json!({ "resumed_groups": ids }))
}

/// Resumes each replica once it can, until no group waits. Returns the ids of their groups.
fn resume_groups(
    config: &ClusterConfig,
    arguments: &Arguments,
    mut status: ClusterStatus,
) -> Result<BTreeSet<u16>> {
    let (start, mut ids) = (Instant::now(), BTreeSet::new());
    let refusal_time = config.settings.election_timeout * EVIDENCE_TIMEOUT_COUNT;
    loop {
        let groups = arguments.list_waiting_groups(&status);
        let mut resumable_groups = groups.clone();
        resumable_groups.retain(|group| group.replicas.iter().any(|it| arguments.is_resumable(it)));
        arguments.check_moves(&resumable_groups)?;
        if !resumable_groups.is_empty() {
            FenceTerms::update_file(config, &resumable_groups)?;
        }
        for group in resumable_groups {
            for replica in group.replicas.iter().filter(|it| arguments.is_resumable(it)) {
                let address = status.nodes[usize::from(replica.node)].admin_address;
                let client = AdminClient::for_cluster(config, address);
                if replica.has_moved {
                    client.declare_old_machine_erased(group.id)?;
                }
                if client.resume_without(group.id, &arguments.nodes)? {
                    ids.insert(group.id.0);
                }
            }
        }
        let is_refused = |group: &&PartitionSummary| {
            !ids.contains(&group.id.0) && group.replicas.iter().any(ReplicaSummary::is_blocked)
        };
        let Some(group) = groups.first() else { return Ok(ids) };
        ensure!(
            start.elapsed() < refusal_time || !groups.iter().all(is_refused),
            "{} groups cannot resume, and {} have. A group needs a running majority without an empty, \
             outdated or damaged disk, a reboot under durability = \"written\" or a log that lacks a committed entry; \
             see `lotus admin force-recovery`. The first waits for {}: {}",
            groups.len(),
            ids.len(),
            group.describe_wait(),
            group.describe_group()
        );
        ensure!(
            start.elapsed().as_secs() < arguments.timeout_seconds,
            "after {} s, {}",
            arguments.timeout_seconds,
            group.describe_group()
        );
        std::thread::sleep(POLL_INTERVAL);
        status = ClusterStatus::fetch(config, STATUS_TIMEOUT);
    }
}

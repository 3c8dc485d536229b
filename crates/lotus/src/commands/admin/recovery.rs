//! `lotus admin force-recovery`.

mod survivors;
mod unconfirmed;

use self::survivors::{
    Survivor, find_sole_voters, find_stateless_partitions, find_storing_replicas, find_survivors,
    find_unrecoverable_partitions, list_replicas,
};
use self::unconfirmed::{Choice, resolve_requests};
use crate::commands::UsageError;
use crate::commands::status::write_waits;
use crate::output::{open_text_output, print_json};
use anyhow::{Result, bail, ensure};
use lotus_admin::{
    AdminClient, ClusterStatus, FenceTerms, ForceRecoveryRequest, PartitionSummary,
    load_cluster_config, start_recovery,
};
use lotus_config::ClusterConfig;
use lotus_transport::{CONTROL_GROUP, Recovery};
use lotus_types::PartitionId;
use serde_json::json;
use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

const SITE_WAIT: &str = "this site waits for the other site's answer; start that site, or run \
    `lotus standby resume` if it was not promoted, and repeat this command if it has ended";
const LOSS_WARNING: &str = "\
A forced recovery continues from the most recent log among the reachable replicas. Acknowledged
orders, cancels and trades that are in none of those logs are lost permanently. Each partition starts a
new generation of its history, of which members and subscribers are told, and stays closed until
`lotus admin phase` opens it.
If that log ends with requests that may have been either acknowledged or refused, this command writes
them to a file, and the partition waits until --unconfirmed keeps or discards them.
Empty the data directory of each missing node before it returns: its log may contradict the new one.";

const MAJORITY_WARNING: &str = "\
Make sure that the missing nodes are stopped and not merely cut off, or the venue trades twice.
Until other replicas have joined, an acknowledged order is on one disk only.";

/// Resume partitions that wait for a missing node or for lost data; can lose acknowledged orders
///
/// Without --accept-data-loss it only shows the waiting partitions and what may be lost.
#[derive(clap::Args)]
pub struct ForceRecoveryArguments {
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Only this partition; repeatable. The default is every waiting partition
    #[arg(long = "partition", value_name = "N")]
    partitions: Vec<u16>,
    /// Continue from one surviving replica where a majority is lost permanently
    #[arg(long)]
    majority_lost: bool,
    /// Confirm that acknowledged orders, cancels and trades may be lost
    #[arg(long)]
    accept_data_loss: bool,
    /// What happens to requests that may have been either acknowledged or refused; required if there are any
    #[arg(long = "unconfirmed", value_name = "CHOICE")]
    choice: Option<Choice>,
    /// Whether `resume-without` has named a running node since that last followed a leader; required if
    /// that decides the numbers of its last reports, and DIR's fence-terms.json does not say so
    #[arg(long, value_name = "yes|no", value_parser = clap::builder::BoolishValueParser::new())]
    was_resumed_without: Option<bool>,
    /// How long to wait until the partitions have a leader
    #[arg(long = "timeout", value_name = "SECONDS", default_value_t = 60)]
    timeout_seconds: u64,
}

impl ForceRecoveryArguments {
    fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_seconds)
    }

    fn is_selected(&self, id: u16) -> bool {
        self.partitions.is_empty() || self.partitions.contains(&id)
    }

    fn select_partitions<'a>(
        &self,
        status: &'a ClusterStatus,
    ) -> impl Iterator<Item = &'a PartitionSummary> {
        status.partitions.iter().filter(|partition| self.is_selected(partition.id.0))
    }
}

pub fn force_recovery(arguments: &ForceRecoveryArguments) -> Result<()> {
    let config = &load_cluster_config(&arguments.directory)?;
    let count = config.partition_count;
    if let Some(id) = arguments.partitions.iter().find(|id| **id >= count) {
        bail!(UsageError(format!("--partition {id} is not below the partition count {count}")));
    }
    let status = wait_for_pending_entries(config, arguments)?;
    status.check_recoveries()?;
    let mut stateless_ids = find_stateless_partitions(&list_replicas(&status));
    stateless_ids.retain(|id| arguments.is_selected(*id));
    let force = if arguments.majority_lost { force_survivors } else { force_majorities };
    let result = force(config, arguments, &status, &stateless_ids);
    if stateless_ids.is_empty() {
        return result;
    }
    let message = format!(
        "partitions {stateless_ids:?} were not forced: their only running replica with data has no \
         usable snapshot from which its entries continue; start another node that has their data, \
         or use `lotus restore`"
    );
    match result {
        Ok(()) => bail!(message),
        Err(error) => writeln!(std::io::stderr(), "Warning: {message}").map(|()| Err(error))?,
    }
}

/// Returns the first status in which the selected groups have stored what their catch-ups have received.
fn wait_for_pending_entries(
    config: &ClusterConfig,
    arguments: &ForceRecoveryArguments,
) -> Result<ClusterStatus> {
    let start = Instant::now();
    loop {
        let status = ClusterStatus::fetch(config, STATUS_TIMEOUT);
        let mut replicas = list_replicas(&status);
        replicas.retain(|(group, ..)| arguments.is_selected(group.0));
        let Some((group, node, _)) = find_storing_replicas(&replicas).next() else {
            return Ok(status);
        };
        ensure!(
            start.elapsed() < arguments.get_timeout(),
            "nothing was changed. After {} s, node {node} is still storing entries of group {group} \
             that no running replica has; run this again, or stop that node to continue without them",
            arguments.timeout_seconds
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn force_majorities(
    config: &ClusterConfig,
    arguments: &ForceRecoveryArguments,
    status: &ClusterStatus,
    stateless_ids: &[u16],
) -> Result<()> {
    let mut control_replicas = list_replicas(status);
    control_replicas.retain(|(group, _, replica)| {
        let is_waiting = replica.can_force_recovery
            || (status.control.lacks_demoted_voter && replica.can_force_sole_voter);
        *group == CONTROL_GROUP && is_waiting && arguments.partitions.is_empty()
    });
    let waiting = || {
        (arguments.select_partitions(status))
            .filter(|it| it.can_force_recovery() && !stateless_ids.contains(&it.id.0))
    };
    ensure!(
        waiting().count() + control_replicas.len() > 0,
        "no selected partition waits for an override, which needs a running majority of its \
         replicas or --majority-lost; see `lotus status --dir {}`",
        arguments.directory.display()
    );
    let mut output = open_text_output();
    write_waits(&mut output, waiting())?;
    for (_, node, _) in &control_replicas {
        writeln!(output, "The control group's replica on node {node} waits for an operator.")?;
    }
    let ids = Vec::from_iter(waiting().map(|partition| partition.id.0));
    let mut holders = find_sole_voters(list_replicas(status));
    holders.retain(|Survivor { group, .. }| {
        ids.contains(&group.0) || (*group == CONTROL_GROUP && !control_replicas.is_empty())
    });
    holders.iter().try_for_each(|holder| writeln!(output, "{holder}"))?;
    confirm_data_loss(&mut output, arguments)?;
    let overridden = waiting().filter(|it| it.find_node_awaiting_choice().is_none());
    let overridden_ids = Vec::from_iter(overridden.map(|partition| partition.id.0));
    send_fence_terms(config, arguments, status, &overridden_ids)?;
    let needs_override = !control_replicas.is_empty() || !overridden_ids.is_empty();
    let start = || start_recovery(config, status, arguments.get_timeout());
    let recovery = needs_override.then(start).transpose()?;
    recovery.iter().try_for_each(|it| force_sole_voters(config, status, &holders, *it))?;
    control_replicas.retain(|_| holders.iter().all(|holder| holder.group != CONTROL_GROUP));
    for (&(_, node, _), &recovery) in control_replicas.iter().zip(recovery.iter().cycle()) {
        let request = ForceRecoveryRequest { recovery, is_majority_lost: false };
        let client = create_client(config, status, node);
        if client.force_recovery(PartitionId(CONTROL_GROUP.0), &request)? {
            writeln!(output, "Forced the recovery of the control group on node {node}.")?;
        }
    }
    resume_groups(config, arguments, &ids, recovery, &holders, &mut output)?;
    if !ids.is_empty() {
        writeln!(output, "Partitions {ids:?} have recovered, and are closed.")?;
    }
    Ok(())
}

/// Waits until the groups `ids` have resumed, and resolves their unconfirmed requests. With a
/// `recovery`, it also overrides each of their replicas that waits, except in the groups of `sole_voters`.
fn resume_groups(
    config: &ClusterConfig,
    arguments: &ForceRecoveryArguments,
    ids: &[u16],
    recovery: Option<Recovery>,
    sole_voters: &[Survivor],
    output: &mut impl Write,
) -> Result<()> {
    // A replica that has a log to copy is forced once, because a repetition would restart its copying.
    let (mut forced, mut paths, start) = (BTreeSet::new(), BTreeSet::new(), Instant::now());
    let mut has_named_site = false;
    // A sole voter may also need the reference data of nodes that the operator has yet to start.
    let is_pending = |group: &&PartitionSummary| {
        ids.contains(&group.id.0)
            && if arguments.majority_lost { !group.has_resumed } else { group.leader.is_none() }
    };
    loop {
        let status = ClusterStatus::fetch(config, STATUS_TIMEOUT);
        let groups = Vec::from_iter(status.iterate_groups().filter(is_pending));
        let Some(first) = groups.first() else {
            return print_json(json!({ "recovered_groups": ids, "unconfirmed_files": paths }));
        };
        let mut leaders = Vec::new();
        for (group, node, replica) in list_replicas(&status) {
            if replica.can_force_recovery && replica.lacks_recovery_source {
                forced.remove(&(PartitionId(group.0), node));
            }
        }
        for group @ PartitionSummary { id, replicas, .. } in &groups {
            if let Some(node) = group.find_node_awaiting_choice() {
                leaders.push((*id, create_client(config, &status, node)));
                continue;
            }
            let has_sole_voter = sole_voters.iter().any(|voter| voter.group.0 == id.0);
            let Some(recovery) = recovery.filter(|_| !has_sole_voter) else { continue };
            let request = ForceRecoveryRequest { recovery, is_majority_lost: false };
            for node in replicas.iter().filter(|it| it.can_force_recovery).map(|it| it.node) {
                if !forced.contains(&(*id, node))
                    && create_client(config, &status, node).force_recovery(*id, &request)?
                {
                    forced.insert((*id, node));
                    writeln!(output, "Forced the recovery of partition {id} on node {node}.")?;
                }
            }
        }
        let is_waiting_for_site = status.iterate_answers().any(|(_, it)| it.is_waiting_for_site);
        if is_waiting_for_site && !std::mem::replace(&mut has_named_site, true) {
            writeln!(std::io::stderr(), "Waiting: {SITE_WAIT}")?;
        }
        let is_overdue = start.elapsed() >= arguments.get_timeout();
        // One file lists the requests of all partitions.
        if leaders.len() == groups.len() || is_overdue {
            let path = resolve_requests(config, &leaders, arguments.choice, output)?;
            paths.extend(path.map(|path| path.display().to_string()));
        }
        ensure!(
            !is_overdue,
            "{} has no leader after {} s: {}",
            first.get_name(),
            arguments.timeout_seconds,
            if is_waiting_for_site { SITE_WAIT.to_owned() } else { first.describe_replicas() }
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// `node` need not be in the local cluster file.
fn create_client(config: &ClusterConfig, status: &ClusterStatus, node: u16) -> AdminClient {
    AdminClient::for_cluster(config, status.nodes[usize::from(node)].admin_address)
}

fn confirm_data_loss(output: &mut impl Write, arguments: &ForceRecoveryArguments) -> Result<()> {
    writeln!(output, "{LOSS_WARNING}")?;
    if !arguments.accept_data_loss {
        bail!(UsageError("nothing was changed; to proceed, add --accept-data-loss".to_owned()));
    }
    Ok(())
}

/// Must precede an override of the groups `ids`. Fails if it decides the numbers of a partition's
/// reports, and neither the file nor the operator says whether the group has resumed.
fn send_fence_terms(
    config: &ClusterConfig,
    arguments: &ForceRecoveryArguments,
    status: &ClusterStatus,
    ids: &[u16],
) -> Result<()> {
    let mut terms = FenceTerms::read(config)?;
    let mut replicas = list_replicas(status);
    replicas.retain(|(group, ..)| *group != CONTROL_GROUP && ids.contains(&group.0));
    match (arguments.was_resumed_without, terms.find_undecided_replica(&replicas)) {
        (Some(true), _) => {
            terms.add_resumptions(status.iterate_groups().filter(|it| ids.contains(&it.id.0)));
        }
        (None, Some((group, node))) => bail!(UsageError(format!(
            "nothing was changed. The log of partition {group} on node {node} ends with entries that \
             the others may have replaced, if `resume-without` has named a running node since that \
             last followed a leader. {} records no such command, but it may have run in another copy \
             of that directory. Add `--was-resumed-without no` to keep their report numbers, or \
             `--was-resumed-without yes` to give them new ones",
            arguments.directory.display()
        ))),
        _ => {}
    }
    terms.send_terms(config, status)
}

fn force_sole_voters(
    config: &ClusterConfig,
    status: &ClusterStatus,
    survivors: &[Survivor],
    recovery: Recovery,
) -> Result<()> {
    let request = ForceRecoveryRequest { recovery, is_majority_lost: true };
    for Survivor { group, node, .. } in survivors {
        ensure!(
            create_client(config, status, *node).force_recovery(PartitionId(group.0), &request)?,
            "node {node} refused, because the state of group {group} has changed; run this again"
        );
    }
    Ok(())
}

fn force_survivors(
    config: &ClusterConfig,
    arguments: &ForceRecoveryArguments,
    status: &ClusterStatus,
    stateless_ids: &[u16],
) -> Result<()> {
    let is_selected = |id: &u16| arguments.is_selected(*id) && !stateless_ids.contains(id);
    let undecided = || {
        arguments.select_partitions(status).filter(|it| it.find_node_awaiting_choice().is_some())
    };
    let replicas = list_replicas(status);
    let mut unrecoverable_ids = find_unrecoverable_partitions(&replicas, config.partition_count);
    unrecoverable_ids.retain(is_selected);
    let is_control_lost = unrecoverable_ids.pop_if(|id| *id == CONTROL_GROUP.0).is_some();
    let mut survivors = find_survivors(replicas);
    survivors.retain(|survivor| is_selected(&survivor.group.0));
    ensure!(
        survivors.len() + undecided().count() > 0,
        "no selected partition has a running replica that holds data and cannot reach a majority"
    );
    let mut output = open_text_output();
    survivors.iter().try_for_each(|survivor| writeln!(output, "{survivor}"))?;
    write_waits(&mut output, undecided())?;
    if !unrecoverable_ids.is_empty() {
        writeln!(
            output,
            "Partitions {unrecoverable_ids:?} have no replica that can continue alone."
        )?;
    }
    if is_control_lost {
        writeln!(output, "The control group has no replica that can continue alone.")?;
    }
    writeln!(output, "{MAJORITY_WARNING}")?;
    confirm_data_loss(&mut output, arguments)?;
    if !survivors.is_empty() {
        let ids = Vec::from_iter(survivors.iter().map(|survivor| survivor.group.0));
        send_fence_terms(config, arguments, status, &ids)?;
        let recovery = start_recovery(config, status, arguments.get_timeout())?;
        force_sole_voters(config, status, &survivors, recovery)?;
    }
    let mut ids = Vec::from_iter(undecided().map(|partition| partition.id.0));
    ids.extend(survivors.iter().map(|survivor| survivor.group.0));
    resume_groups(config, arguments, &ids, None, &survivors, &mut output)?;
    ensure!(
        unrecoverable_ids.is_empty(),
        "the survivors lead, but partitions {unrecoverable_ids:?} have not recovered; see \
         `lotus status --dir {}`",
        arguments.directory.display()
    );
    ensure!(
        !is_control_lost,
        "the survivors lead, but the control group has not recovered; start the missing nodes with \
         empty data directories, and then run this again without --majority-lost"
    );
    writeln!(output, "The survivors lead. Start empty nodes to restore the other copies.")?;
    Ok(writeln!(output, "A gateway accepts logins only while it reaches a majority of the nodes.")?)
}

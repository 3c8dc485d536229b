//! Backs up a running cluster, and restores a backup into a new one.
//!
//! A backup holds each partition's retained history up to its leader's commit index, the reference
//! data and the settings. Its description is written last, so a directory without one is incomplete.

mod archive_links;
mod contents;
mod copy_prefixes;
mod earlier_copies;
mod restore;
mod standby;

pub(crate) use contents::check_backup;
pub(crate) use earlier_copies::ArchivedPeriods;
pub use restore::restore_cluster;
pub use standby::{StandbyOptions, create_standby_site};

use crate::broadcast::list_responsive_nodes;
use crate::copies::read_complete_copies;
use crate::reference::back_up_reference;
use crate::{AdminClient, ClusterStatus};
use anyhow::{Context, Result, ensure};
use contents::{
    BackupDescription, DESCRIPTION_FILE, FIRST_STATED_CLUSTER_VERSION, compute_fingerprints,
};
use lotus_config::{ClusterConfig, Transaction, WriteMode, open_text, write_file};
use lotus_partition::journal_copy::CopyName;
use lotus_types::{PartitionId, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::io::BufReader;
use std::os::unix::fs::fchown;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, SystemTime};

/// The version of the description and of the set of files.
const BACKUP_FORMAT_VERSION: u16 = 4;
/// Starts the name of the directory into which one node writes during one run of the command. A node
/// can continue a copy long after its run has failed, so it never gets a path of the backup itself.
const STAGING_PREFIX: &str = "unfinished-copies-";
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// An election or a hand-over in progress must not fail a scheduled backup.
const LEADER_TIMEOUT: Duration = Duration::from_secs(10);
const PARTITION_TIMEOUT: Duration = Duration::from_hours(12);

/// The JSON body of `POST /partitions/{partition}/backup`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupRequest {
    /// An absolute path on the node's machine.
    pub directory: PathBuf,
    /// The copy must reach this index. A leader can lose its disk while earlier partitions are copied.
    pub min_index: u64,
    /// An earlier backup whose files the copy shares, and the node in the name of its copy.
    #[serde(default)]
    pub base: Option<(PathBuf, u16)>,
}

/// Writes a backup into the new or empty `directory`, which the nodes must reach by the same path.
/// It shares the unchanged files of the backup in `base_directory`. A failure leaves nothing behind.
/// Returns the time before which it holds every acknowledged request.
pub fn back_up_cluster(
    config: &ClusterConfig,
    directory: &Path,
    base_directory: Option<&Path>,
) -> Result<String> {
    crate::standby::confirm_primary(config)?;
    let directory = &std::path::absolute(directory)?;
    let bases =
        base_directory.map(|base| list_bases(config, base)).transpose()?.unwrap_or_default();
    Transaction::run(directory, |transaction| write_backup(config, directory, &bases, transaction))
}

/// Returns the [`BackupRequest::base`] of each partition.
fn list_bases(config: &ClusterConfig, directory: &Path) -> Result<Vec<(PathBuf, u16)>> {
    let directory = std::path::absolute(directory)?;
    let describe = || format!("cannot use the earlier backup {}", directory.display());
    let copies = contents::Backup::open(&directory).with_context(describe)?.copies;
    ensure!(
        copies.iter().all(|copy| copy.cluster_id.0 == config.cluster_id),
        "{}: it is of another cluster, or from before a restore",
        describe()
    );
    Ok(copies.iter().map(|copy| (directory.clone(), copy.name.node)).collect())
}

fn write_backup(
    config: &ClusterConfig,
    directory: &Path,
    bases: &[(PathBuf, u16)],
    transaction: &mut Transaction,
) -> Result<String> {
    let end_time = Mutex::new(SystemTime::now());
    check_empty_directory(directory)?;

    let mut led_partitions = BTreeMap::<u16, Vec<(PartitionId, u64)>>::new();
    let responsive_nodes = list_responsive_nodes(config)?;
    let is_responsive = |id| responsive_nodes.iter().any(|node| node.id == id);
    let fetch_status = || ClusterStatus::fetch_nodes(config, STATUS_TIMEOUT, is_responsive);
    let find_version =
        |status: &ClusterStatus| status.get_cluster_version().max(status.get_rules_version());
    let mut status = fetch_status();
    crate::process::wait_until(LEADER_TIMEOUT, || {
        let has_leaders = status.partitions.iter().all(|partition| partition.leader.is_some());
        if !has_leaders {
            status = fetch_status();
        }
        Ok(has_leaders)
    })?;
    let first_version = find_version(&status);
    let ClusterStatus { nodes, partitions, .. } = status;
    for partition in partitions {
        let describe = || {
            format!("partition {} has no leader: {}", partition.id, partition.describe_replicas())
        };
        led_partitions
            .entry(partition.leader.or(partition.find_node_awaiting_skip()).with_context(describe)?)
            .or_default()
            .push((partition.id, partition.commit_index));
    }
    let partition_count = config.partition_count;
    let find_base = |partition: PartitionId| bases.get(usize::from(partition.0));
    let format_copy_name = |partition, leader| {
        let node = find_base(partition).map_or(leader, |&(_, node)| node);
        CopyName { partition, partition_count, node }.to_string()
    };
    let run_id = getrandom::u64()?;
    let get_staging_path = |node| directory.join(format!("{STAGING_PREFIX}{run_id:016x}-{node}"));
    transaction.track_new_paths(led_partitions.iter().flat_map(|(&node, partitions)| {
        let names = partitions.iter().map(move |&(id, _)| format_copy_name(id, node));
        names.map(|name| directory.join(name)).chain([get_staging_path(node)])
    }))?;
    transaction.track_new_paths([directory.join(DESCRIPTION_FILE)])?;
    run_in_parallel(led_partitions, |(node, partitions)| {
        let client = AdminClient::for_cluster(config, nodes[usize::from(node)].admin_address);
        let (owner, staging_path) = (client.get_json("/backup/owner")?, get_staging_path(node));
        create_staging_directory(&staging_path, owner)
            .with_context(|| format!("cannot create {}", staging_path.display()))?;
        let client = client.with_timeout(PARTITION_TIMEOUT);
        for (id, min_index) in partitions {
            let (name, base) = (format_copy_name(id, node), find_base(id).cloned());
            let request = BackupRequest { directory: staging_path.clone(), min_index, base };
            if let Some(Timestamp(time_ns)) = client.post_to_replica((id, "backup"), &request)? {
                let mut end_time = end_time.lock().unwrap_or_else(PoisonError::into_inner);
                *end_time = end_time.min(SystemTime::UNIX_EPOCH + Duration::from_nanos(time_ns));
            }
            fs::rename(staging_path.join(&name), directory.join(&name))
                .with_context(|| format!("cannot move {name} from {}", staging_path.display()))?;
        }
        Ok(fs::remove_dir(staging_path)?)
    })?;
    let end_time = end_time.into_inner().unwrap_or_else(PoisonError::into_inner);
    let complete_until = humantime::format_rfc3339_millis(end_time).to_string();
    let copies = read_complete_copies(directory)
        .context("the backup directory must be shared with every node")?;

    let settings = back_up_reference(config, directory, transaction)?;
    // An upgrade can be finalized while the nodes copy.
    let version = first_version.max(find_version(&fetch_status()));
    let description = BackupDescription {
        format_version: BACKUP_FORMAT_VERSION,
        cluster_version: version.filter(|&version| version >= FIRST_STATED_CLUSTER_VERSION),
        node_count: nodes
            .iter()
            .filter(|node| node.state != lotus_transport::NodeState::Removed)
            .count() as u16,
        partition_count: config.partition_count,
        settings,
        logins_file: Some(config.logins_file.clone()),
        firms_file: Some(config.firms_file.clone()),
        archive_path: archive_links::resolve_relative_archive(config),
        complete_until: Some(complete_until.clone()),
        fingerprints: compute_fingerprints(directory, &copies)?,
    };
    write_file(&directory.join(DESCRIPTION_FILE), &description.format_file()?, WriteMode::Create)?;
    check_backup(directory).map(|()| complete_until)
}

/// Fails if `directory` has anything but what nodes have written for runs that had already failed.
fn check_empty_directory(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        ensure!(
            name.to_string_lossy().starts_with(STAGING_PREFIX),
            "{} is not empty: it has {name:?}",
            directory.display()
        );
    }
    Ok(())
}

/// Creates a directory with the mode of its parent. Root also gives it to the node's user, such as a
/// service user. For any other caller, the node needs write access to the backup.
fn create_staging_directory(path: &Path, [user_id, group_id]: [u32; 2]) -> std::io::Result<()> {
    fs::create_dir(path)?;
    let file = fs::File::open(path)?;
    // A network file system can deny both changes. The node then reports whether it has access.
    _ = file.set_permissions(path.with_file_name(".").metadata()?.permissions());
    if rustix::process::geteuid().is_root() && user_id != 0 {
        _ = fchown(file, Some(user_id), Some(group_id));
    }
    Ok(())
}

/// Reads a JSON file that an editor may have saved with a byte-order mark.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_reader(BufReader::new(open_text(path)?))
        .with_context(|| format!("cannot read {}", path.display()))
}

fn run_in_parallel<T: Send>(
    items: impl IntoIterator<Item = T>,
    run: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    crate::map_concurrently(items, run).into_iter().collect()
}

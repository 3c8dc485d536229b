//! Backs up a running cluster, and restores a backup into a new one.
//!
//! A backup holds each partition's retained history up to its leader's commit index, the reference
//! data and the settings. Its description is written last, so a directory without one is incomplete.

mod archive_links;
mod contents;
mod earlier_copies;
mod restore;
mod standby;

pub(crate) use contents::check_backup;
pub use restore::restore_cluster;
pub use standby::{StandbyOptions, create_standby_site};

use crate::broadcast::list_responsive_nodes;
use crate::copies::read_complete_copies;
use crate::reference::back_up_reference;
use crate::{AdminClient, ClusterStatus};
use anyhow::{Context, Result, ensure};
use contents::{BackupDescription, DESCRIPTION_FILE, compute_fingerprints};
use lotus_config::{ClusterConfig, Transaction, WriteMode, open_text, write_file};
use lotus_partition::journal_copy::CopyName;
use lotus_types::PartitionId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::io::BufReader;
use std::os::unix::fs::{DirBuilderExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// The version of the description and of the set of files.
const BACKUP_FORMAT_VERSION: u16 = 4;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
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
    crate::standby::check_primary(config)?;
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
    let start_time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    ensure!(fs::read_dir(directory)?.next().is_none(), "{} is not empty", directory.display());

    let mut led_partitions = BTreeMap::<u16, Vec<(PartitionId, u64)>>::new();
    let responsive_nodes = list_responsive_nodes(config)?;
    let is_responsive = |id| responsive_nodes.iter().any(|node| node.id == id);
    let ClusterStatus { nodes, partitions, .. } =
        ClusterStatus::fetch_nodes(config, STATUS_TIMEOUT, is_responsive);
    for partition in partitions {
        let describe = || {
            format!("partition {} has no leader: {}", partition.id, partition.describe_replicas())
        };
        led_partitions
            .entry(partition.leader.with_context(describe)?)
            .or_default()
            .push((partition.id, partition.commit_index));
    }
    let partition_count = config.partition_count;
    let find_base = |partition: PartitionId| bases.get(usize::from(partition.0));
    let get_copy_path = |partition, leader| {
        let node = find_base(partition).map_or(leader, |&(_, node)| node);
        directory.join(CopyName { partition, partition_count, node }.to_string())
    };
    transaction.track_new_paths(led_partitions.iter().flat_map(|(&node, partitions)| {
        partitions.iter().map(move |&(partition, _)| get_copy_path(partition, node))
    }))?;
    transaction.track_new_paths([directory.join(DESCRIPTION_FILE)])?;
    run_in_parallel(led_partitions, |(node, partitions)| {
        let client = AdminClient::for_cluster(config, nodes[usize::from(node)].admin_address);
        let owner = client.get_json("/backup/owner")?;
        let client = client.with_timeout(PARTITION_TIMEOUT);
        partitions.into_iter().try_for_each(|(id, min_index)| {
            let path = get_copy_path(id, node);
            create_copy_directory(&path, owner)
                .with_context(|| format!("cannot create {}", path.display()))?;
            let request = BackupRequest {
                directory: directory.to_owned(),
                min_index,
                base: find_base(id).cloned(),
            };
            client.post_to_replica((id, "backup"), &request)
        })
    })?;
    let copies = read_complete_copies(directory)
        .context("the backup directory must be shared with every node")?;

    let settings = back_up_reference(config, directory, transaction)?;
    let description = BackupDescription {
        format_version: BACKUP_FORMAT_VERSION,
        node_count: nodes
            .iter()
            .filter(|node| node.state != lotus_transport::NodeState::Removed)
            .count() as u16,
        partition_count: config.partition_count,
        settings,
        logins_file: Some(config.logins_file.clone()),
        firms_file: Some(config.firms_file.clone()),
        archive_path: archive_links::resolve_relative_archive(config),
        complete_until: Some(start_time.clone()),
        fingerprints: compute_fingerprints(directory, &copies)?,
    };
    write_file(&directory.join(DESCRIPTION_FILE), &description.format_file()?, WriteMode::Create)?;
    check_backup(directory).map(|()| start_time)
}

/// Creates the directory of a copy for a node that runs as another user, such as a service user.
/// Only root can do that. For any other caller, the node needs write access to the backup.
fn create_copy_directory(path: &Path, [user_id, group_id]: [u32; 2]) -> std::io::Result<()> {
    if rustix::process::geteuid().is_root() && user_id != 0 {
        fs::DirBuilder::new().mode(0o700).create(path)?;
        // A network file system can deny root this change.
        if fchown(fs::File::open(path)?, Some(user_id), Some(group_id)).is_err() {
            fs::remove_dir(path)?;
        }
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

//! Backs up a running cluster, and restores a backup into a new one.
//!
//! A backup holds each partition's retained history up to its leader's commit index, the reference
//! data and the settings. Its description is written last, so a directory without one is incomplete.

use crate::broadcast::list_responsive_nodes;
use crate::journals::read_copies;
use crate::reference::{BackupReference, back_up_reference};
use crate::{AdminClient, ClusterStatus, LocalCluster, LocalClusterOptions};
use anyhow::{Context, Result, ensure};
use lotus_config::{
    ClusterConfig, ReferenceData, Settings, Transaction, WriteMode, open_text, write_file,
};
use lotus_journal::{
    Archive, ClusterId, GroupId, Identity, OsFileSystem, get_archive_path, get_log_path,
    restore_store,
};
use lotus_partition::journal_copy::CopyName;
use lotus_types::{NodeId, PartitionId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// The version of the description and of the set of files.
const BACKUP_FORMAT_VERSION: u16 = 3;
const DESCRIPTION_FILE: &str = "backup.json";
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
}

#[derive(Serialize, Deserialize)]
struct BackupDescription {
    format_version: u16,
    node_count: u16,
    partition_count: u16,
    settings: Settings,
    /// Where the operator keeps the members' secrets, which the backup does not hold.
    #[serde(default)]
    logins_file: Option<PathBuf>,
}

/// Writes a backup into the new or empty `directory`, which the nodes must reach by the same path.
/// It holds every request that was acknowledged before the call. A failure leaves nothing behind.
pub fn back_up_cluster(config: &ClusterConfig, directory: &Path) -> Result<()> {
    let directory = &std::path::absolute(directory)?;
    Transaction::run(directory, |transaction| write_backup(config, directory, transaction))
}

fn write_backup(
    config: &ClusterConfig,
    directory: &Path,
    transaction: &mut Transaction,
) -> Result<()> {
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
    transaction.track_new_paths(led_partitions.iter().flat_map(|(&node, partitions)| {
        partitions.iter().map(move |&(partition, _)| {
            directory.join(CopyName { partition, partition_count, node }.to_string())
        })
    }))?;
    transaction.track_new_paths([directory.join(DESCRIPTION_FILE)])?;
    run_in_parallel(led_partitions, |(node, partitions)| {
        let client = AdminClient::for_cluster(config, nodes[usize::from(node)].admin_address);
        let client = client.with_timeout(PARTITION_TIMEOUT);
        partitions.into_iter().try_for_each(|(id, min_index)| {
            let request = BackupRequest { directory: directory.to_owned(), min_index };
            client.post_json(&format!("/partitions/{id}/backup"), &request)
        })
    })?;
    read_copies(directory).context("the backup directory must be shared with every node")?;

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
    };
    let text = serde_json::to_vec_pretty(&description)?;
    Ok(write_file(&directory.join(DESCRIPTION_FILE), &text, WriteMode::Create)?)
}

/// Reads a JSON file that an editor may have saved with a byte-order mark.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_reader(BufReader::new(open_text(path)?))
        .with_context(|| format!("cannot read {}", path.display()))
}

fn read_description(backup_directory: &Path) -> Result<BackupDescription> {
    let path = backup_directory.join(DESCRIPTION_FILE);
    let value: serde_json::Value = read_json(&path).context("this is no complete backup")?;
    let (version, path) = (&value["format_version"], path.display());
    ensure!(
        (1..=BACKUP_FORMAT_VERSION).any(|supported| *version == supported),
        "{path} has format version {version}; this build reads versions 1 to {BACKUP_FORMAT_VERSION}"
    );
    serde_json::from_value(value).with_context(|| format!("cannot read {path}"))
}

/// Gives the cluster in `directory`, which must never have been started, the journals and the
/// reference data of a backup. If there is none, it creates a local one with the backup's settings.
/// A failure leaves `directory` as it was.
pub fn restore_cluster(backup_directory: &Path, directory: &Path) -> Result<()> {
    let BackupDescription { node_count, partition_count, settings, logins_file, .. } =
        read_description(backup_directory)?;
    let reference = BackupReference::read(backup_directory, logins_file.as_deref())?;
    let copies = read_copies(backup_directory)?;
    let copy_count = copies[0].0.partition_count;
    ensure!(
        copy_count == partition_count,
        "{DESCRIPTION_FILE} has partition_count {partition_count}, but the journals have {copy_count}"
    );
    let archives: BTreeMap<_, _> = (copies.iter())
        .map(|(name, store)| {
            (GroupId(name.partition.0), store.get_archive(GroupId(name.partition.0)))
        })
        .collect();

    let restore = |config: &ClusterConfig, transaction: &mut Transaction| {
        let actual_count = config.partition_count;
        ensure!(
            actual_count == partition_count,
            "the backup has {partition_count} partitions, but the cluster has {actual_count}"
        );
        restore_stores(config, &archives, transaction)?;
        reference.restore_files(config, transaction)
    };
    // A transaction first undoes a killed restore, which may have written the cluster file.
    if Transaction::run(directory, |_| anyhow::Ok(LocalCluster::exists(directory)))? {
        return Transaction::run(directory, |transaction| {
            restore(&transaction.load_cluster_config()?, transaction)
        });
    }
    let options = LocalClusterOptions {
        node_count,
        partition_count: Some(partition_count),
        settings,
        reference_data: ReferenceData::default(),
    };
    LocalCluster::create_with(directory, &options, restore).map(drop)
}

fn restore_stores(
    config: &ClusterConfig,
    archives: &BTreeMap<GroupId, Archive>,
    transaction: &mut Transaction,
) -> Result<()> {
    let get_identity = |node_id| Identity { cluster_id: ClusterId(config.cluster_id), node_id };
    let (file_system, mut paths) = (Arc::new(OsFileSystem), Vec::new());
    for node in &config.nodes {
        let (directory, identity) = (&node.data_directory, get_identity(node.id));
        // With no archives this only checks the store, so a rollback never touches a used one.
        restore_store(file_system.clone(), directory, identity, &BTreeMap::new()).with_context(
            || format!("cannot restore node {}; restore into a new directory", node.id),
        )?;
        let store = lotus_journal::read_store(file_system.clone(), directory, identity)?;
        lotus_placement::check_founding(
            &store,
            NodeId(node.id),
            &crate::compute_placement(config),
        )?;
        for entry in fs::read_dir(get_log_path(directory))? {
            paths.push(entry?.path());
        }
        paths.extend(
            store.list_groups().into_iter().map(|group| get_archive_path(directory, group)),
        );
    }
    transaction.track_files(&paths)?;
    run_in_parallel(&config.nodes, |node| {
        restore_store(file_system.clone(), &node.data_directory, get_identity(node.id), archives)
            .with_context(|| format!("cannot restore node {}", node.id))
    })
}

fn run_in_parallel<T: Send>(
    items: impl IntoIterator<Item = T>,
    run: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    crate::map_concurrently(items, run).into_iter().collect()
}

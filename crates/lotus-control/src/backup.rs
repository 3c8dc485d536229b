//! Backs up a running cluster, and restores a backup into a new one.
//!
//! A backup holds each partition's retained history up to its leader's commit index, the reference
//! data and the settings. Its description is written last, so a directory without one is incomplete.

use crate::journals::read_copies;
use crate::{
    AdminClient, ClusterStatus, LocalCluster, LocalClusterOptions, fetch_reference_records,
};
use anyhow::{Context, Result, ensure};
use lotus_config::{ClusterConfig, ReferenceData, Settings, WriteMode, write_file};
use lotus_journal::{ClusterId, GroupId, Identity, OsFileSystem, restore_store};
use lotus_types::PartitionId;
use lotus_venue::ReferenceRecord;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// The file of a backup that holds the changes of reference data on the running cluster.
pub const BACKUP_RECORDS_FILE: &str = "reference.json";
const DESCRIPTION_FILE: &str = "backup.json";
const REFERENCE_FILES: [&str; 3] = ["instruments.csv", "firms.csv", "logins.csv"];
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const PARTITION_TIMEOUT: Duration = Duration::from_hours(12);

/// The JSON body of `POST /partitions/{partition}/backup`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupRequest {
    /// An absolute path on the node's machine.
    pub directory: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct BackupDescription {
    node_count: u16,
    partition_count: u16,
    settings: Settings,
}

/// Writes a backup into the new or empty `directory`, which the nodes must reach by the same path.
/// It holds every request that was acknowledged before the call.
pub fn back_up_cluster(config: &ClusterConfig, directory: &Path) -> Result<()> {
    let directory = &std::path::absolute(directory)?;
    let describe = || format!("cannot create {}", directory.display());
    fs::create_dir_all(directory).with_context(describe)?;
    ensure!(fs::read_dir(directory)?.next().is_none(), "{} is not empty", directory.display());

    let mut led_partitions = BTreeMap::<u16, Vec<PartitionId>>::new();
    let ClusterStatus { nodes, partitions, .. } = ClusterStatus::fetch(config, STATUS_TIMEOUT);
    for partition in partitions {
        let describe = || {
            format!("partition {} has no leader: {}", partition.id, partition.describe_replicas())
        };
        led_partitions
            .entry(partition.leader.with_context(describe)?)
            .or_default()
            .push(partition.id);
    }
    let request = BackupRequest { directory: directory.clone() };
    run_in_parallel(led_partitions, |(node, partitions)| {
        let client = AdminClient::for_cluster(config, nodes[usize::from(node)].admin_address);
        let client = client.with_timeout(PARTITION_TIMEOUT);
        partitions
            .iter()
            .try_for_each(|id| client.post_json(&format!("/partitions/{id}/backup"), &request))
    })?;
    read_copies(directory).context("the backup directory must be shared with every node")?;

    let paths = REFERENCE_FILES.map(|name| directory.join(name));
    let (mut reference_data, records) =
        (config.load_reference_data()?, fetch_reference_records(config)?);
    // A revoked or replaced secret must not work again before the records are imported.
    let changed_sessions: BTreeSet<_> = records
        .iter()
        .filter_map(|record| match record {
            ReferenceRecord::Login(session, _) => Some(*session),
            _ => None,
        })
        .collect();
    reference_data.logins.retain(|login| !changed_sessions.contains(&login.session));
    reference_data.write_files(paths.each_ref())?;
    write_file(
        &directory.join(BACKUP_RECORDS_FILE),
        &serde_json::to_vec(&records)?,
        WriteMode::Create,
    )?;
    let description = BackupDescription {
        node_count: nodes
            .iter()
            .filter(|node| node.state != lotus_cluster::NodeState::Removed)
            .count() as u16,
        partition_count: config.partition_count,
        settings: config.settings.clone(),
    };
    let text = serde_json::to_vec_pretty(&description)?;
    Ok(write_file(&directory.join(DESCRIPTION_FILE), &text, WriteMode::Create)?)
}

/// Gives the cluster in `directory`, which must never have been started, the journals and the
/// reference data of a backup. If there is none, it creates a local one with the backup's settings.
pub fn restore_cluster(backup_directory: &Path, directory: &Path) -> Result<()> {
    let path = backup_directory.join(DESCRIPTION_FILE);
    let describe = || format!("cannot read {}, so this is no complete backup", path.display());
    let BackupDescription { node_count, partition_count, settings } =
        serde_json::from_slice(&fs::read(&path).with_context(describe)?).with_context(describe)?;
    let reference_data = read_reference_data(backup_directory)?;
    let archives: BTreeMap<_, _> = (read_copies(backup_directory)?.iter())
        .map(|(name, store)| {
            (GroupId(name.partition.0), store.get_archive(GroupId(name.partition.0)))
        })
        .collect();

    let options = LocalClusterOptions {
        node_count,
        partition_count: Some(partition_count),
        settings,
        reference_data,
    };
    let cluster = match LocalCluster::exists(directory) {
        true => LocalCluster::open(directory)?,
        false => LocalCluster::create(directory, &options)?,
    };
    let config = cluster.get_config();
    let actual_count = config.partition_count;
    ensure!(
        actual_count == partition_count,
        "the backup has {partition_count} partitions, but the cluster has {actual_count}"
    );
    let get_identity = |node_id| Identity { cluster_id: ClusterId(config.cluster_id), node_id };
    // With no archives this only checks the store, so one used node leaves all nodes unchanged.
    for archives in [&BTreeMap::new(), &archives] {
        run_in_parallel(&config.nodes, |node| {
            restore_store(
                Arc::new(OsFileSystem),
                &node.data_directory,
                get_identity(node.id),
                archives,
            )
            .with_context(|| {
                format!("cannot restore node {}; restore into a new directory", node.id)
            })
        })?;
    }
    let paths = [&config.instruments_file, &config.firms_file, &config.logins_file];
    Ok(options.reference_data.write_files(paths)?)
}

fn read_reference_data(directory: &Path) -> Result<ReferenceData> {
    let [instruments, firms, logins] = REFERENCE_FILES.map(|name| directory.join(name));
    let firms = lotus_config::read_firms(&firms)?;
    let logins = lotus_config::read_logins(&logins, &firms, || None)?;
    Ok(ReferenceData { instruments: lotus_config::read_instruments(&instruments)?, firms, logins })
}

fn run_in_parallel<T: Send>(
    items: impl IntoIterator<Item = T>,
    run: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| run(item))).collect();
        threads.into_iter().try_for_each(|thread| {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    })
}

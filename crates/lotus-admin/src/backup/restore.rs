//! Restores a backup into a new cluster.

use super::archive_links::link_old_archive;
use super::contents::Backup;
use super::run_in_parallel;
use crate::copies::JournalCopy;
use crate::recovery::create_recovery_list;
use crate::{LocalCluster, LocalClusterOptions, UnconfirmedLogins};
use anyhow::{Context, Result, ensure};
use lotus_config::{ClusterConfig, ReferenceData, Settings, Transaction};
use lotus_journal::{
    ClusterId, Identity, OsFileSystem, RECOVERIES_FILE_NAME, StateFile, continue_store,
    get_archive_path, get_log_path, restore_store,
};
use lotus_types::NodeId;
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

/// Gives the cluster in `directory`, which must never have been started, the journals, the venue
/// settings and the reference data of a backup. If there is none, it creates a local one. Returns a
/// notice for each setting that it changed. A failure leaves `directory` as it was.
pub fn restore_cluster(
    backup_directory: &Path,
    directory: &Path,
    unconfirmed_logins: Option<UnconfirmedLogins>,
) -> Result<Vec<String>> {
    let Backup { description, mut reference, copies } = Backup::open(backup_directory)?;
    let (partition_count, mut settings) = (description.partition_count, description.settings);
    let describe_time =
        |time| format!("the backup holds every request that was acknowledged before {time}");
    let time_notices = Vec::from_iter(description.complete_until.map(describe_time));

    let restore = |config: &ClusterConfig,
                   copies: &[JournalCopy],
                   transaction: &mut Transaction| {
        let actual_count = config.partition_count;
        ensure!(
            actual_count == partition_count,
            "the backup has {partition_count} partitions, but the cluster has {actual_count}"
        );
        // The restored layout would lack them, which a group takes for the sign of a second venue.
        ensure!(
            config.nodes.iter().all(|node| !node.joined),
            "{} lists joined nodes; restore into a new directory, or one from a new `lotus init`",
            config.path.display()
        );
        let login_notices = reference.resolve_unconfirmed_logins(unconfirmed_logins)?;
        restore_stores(config, copies, None, transaction)?;
        Ok([login_notices, reference.restore_files(config, transaction)?].concat())
    };
    // A transaction first undoes a killed restore, which may have written the cluster file.
    if Transaction::run(directory, |_| anyhow::Ok(LocalCluster::exists(directory)))? {
        return Transaction::run(directory, |transaction| {
            let config = transaction.load_cluster_config()?;
            let reference_notices = restore(&config, &copies, transaction)?;
            transaction.track_files(&[&config.path])?;
            config.mark_restored()?;
            let (config, notices) = restore_settings(&config, &settings)?;
            Ok([
                time_notices,
                reference_notices,
                notices,
                link_old_archive(&config, description.archive_path, copies),
            ]
            .concat())
        });
    }
    let line_notices = disable_lines(&mut settings);
    let options = LocalClusterOptions {
        // Release 0.4.0 could restore five replicas onto three nodes.
        node_count: match settings.replicas > Settings::default().replicas {
            true => description.node_count.max(settings.replicas.into()),
            false => description.node_count,
        },
        partition_count: Some(partition_count),
        settings,
        reference_data: ReferenceData::default(),
    };
    let mut notices = Vec::new();
    let cluster = LocalCluster::create_with(directory, &options, |config, transaction| {
        notices = restore(config, &copies, transaction)?;
        notices.extend(link_old_archive(config, description.archive_path, copies));
        Ok(())
    })?;
    cluster.get_config().mark_restored()?;
    Ok([time_notices, line_notices, notices].concat())
}

/// Removes the MoldUDP64 destinations, and returns notices. A restored cluster may be a copy for a
/// drill, whose packets the receivers of the running venue would take for their own.
fn disable_lines(settings: &mut Settings) -> Vec<String> {
    let describe = |setting| {
        format!(
            "a restored cluster sends no MoldUDP64 packets; once the old one is stopped for good, \
             add `{setting}` to [settings] in each node's cluster file, and restart the nodes"
        )
    };
    settings.remove_destinations().into_iter().map(describe).collect()
}

/// Gives a cluster from `lotus init` the backup's venue settings, and its `archive_directory` unless
/// it has its own. Returns the result, and a notice for each setting that is changed or not restored.
fn restore_settings(
    config: &ClusterConfig,
    backup_settings: &Settings,
) -> Result<(ClusterConfig, Vec<String>)> {
    let mut settings =
        config.settings.with_venue_settings(&backup_settings.format_venue_settings())?;
    if settings.archive_directory.is_none() {
        settings.archive_directory.clone_from(&backup_settings.archive_directory);
    }
    let mut notices = Vec::new();
    if let Err(cause) = lotus_config::check_replica_count(settings.replicas, &config.nodes) {
        settings.replicas = config.settings.replicas;
        notices.push(format!(
            "replicas stays {}, unlike in the backup, because {cause}; add nodes, and then run \
             `lotus admin set replicas={}`",
            settings.replicas, backup_settings.replicas
        ));
    }
    for [key, old, new] in config.settings.compare_settings(&settings) {
        notices
            .push(format!("{key} is {new} as in the backup, instead of {old} from `lotus init`"));
    }
    let differences = backup_settings.compare_settings(&settings).into_iter();
    for [key, old, new] in differences.filter(|[key, ..]| key != "replicas") {
        notices.push(format!("the node setting {key} is {new} from `lotus init`, but was {old}"));
    }
    notices.extend(disable_lines(&mut settings));
    Ok((lotus_config::replace_settings(config, &settings)?, notices))
}

/// With `create_entry`, the stores [continue](continue_store) the backup without a generation.
pub(super) fn restore_stores(
    config: &ClusterConfig,
    copies: &[JournalCopy],
    create_entry: Option<fn(lotus_journal::LogPosition) -> Vec<u8>>,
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
        paths.push(directory.join(RECOVERIES_FILE_NAME));
        paths.extend(
            store.list_groups().into_iter().map(|group| get_archive_path(directory, group)),
        );
    }
    // Partitions count reference changes per cluster id, and the new control group starts at 1.
    ensure!(
        ClusterId(config.cluster_id) != copies[0].cluster_id,
        "{} belongs to the cluster that wrote the backup; restore into a new directory, or one \
         from a new `lotus init`",
        config.path.display()
    );
    transaction.track_files(&paths)?;
    let archives =
        &BTreeMap::from_iter(copies.iter().map(|copy| (copy.get_group(), copy.get_archive())));
    let terms = archives.values().map(|archive| archive.get_last_position().term);
    let recoveries = create_recovery_list([], terms.max().unwrap_or(0))?;
    run_in_parallel(&config.nodes, |node| {
        let (directory, identity) = (&node.data_directory, get_identity(node.id));
        let file = StateFile::new(file_system.clone(), directory, identity);
        (recoveries.write_file(&file))
            .and_then(|()| match create_entry {
                Some(create) => {
                    continue_store(file_system.clone(), directory, identity, archives, create)
                }
                None => restore_store(file_system.clone(), directory, identity, archives),
            })
            .with_context(|| format!("cannot restore node {}", node.id))
    })
}

//! Creates a standby site from a backup of the primary site.

use super::archive_links::link_old_archive;
use super::back_up_cluster;
use super::contents::Backup;
use super::restore::restore_stores;
use crate::standby::{retry_until, write_site_files};
use crate::{LocalClusterOptions, SiteView, create_cluster, list_peer_nodes, reserve_addresses};
use anyhow::{Context, Result, ensure};
use lotus_config::{ClusterConfig, NodeAddresses, ReferenceData, Settings};
use lotus_node::{PeerSite, SiteChange, SiteRecord, SiteRole};
use lotus_partition::create_first_mirror_entry;
use std::path::Path;
use std::time::{Duration, Instant};

const PRIMARY_TIMEOUT: Duration = Duration::from_secs(20);

/// The parameters of [`create_standby_site`].
pub struct StandbyOptions<'a> {
    /// The new site's directory.
    pub directory: &'a Path,
    /// A backup of the primary site. Without one, its nodes write one beside `directory`.
    pub backup_directory: Option<&'a Path>,
    /// The addresses of each node. Without any, the site is local, and as large as the primary.
    pub addresses: Vec<NodeAddresses>,
    /// The DNS name for each node's certificate, if it has one.
    pub host_names: Vec<Option<String>>,
    /// The node settings.
    pub settings: Settings,
}

/// Writes the directory of a standby site, and makes it that of the running `primary`. Returns its
/// configuration and notices. A failure leaves no directory.
pub fn create_standby_site(
    primary: &ClusterConfig,
    options: StandbyOptions,
) -> Result<(ClusterConfig, Vec<String>)> {
    let deadline = Instant::now() + PRIMARY_TIMEOUT;
    let site = SiteView::fetch(primary).context("the primary site must be running")?;
    let role = site.record.as_ref().map_or(SiteRole::Primary, |record| record.role);
    ensure!(role == SiteRole::Primary, "{} is not the primary site", primary.path.display());
    let site = retry_until(deadline, || {
        let site = SiteView::fetch(primary)?;
        site.check_trading().map(|()| site)
    })?;
    // A restored ledger keeps the epoch of the site that wrote the backup.
    let ledger_epoch = site.partitions.values().map(|status| status.site.epoch).max();
    let epoch = site.record.as_ref().map_or(ledger_epoch.unwrap_or(0) + 1, |record| record.epoch);
    let mut token_key = [0; 32];
    getrandom::fill(&mut token_key)?;
    // A token of the new site must also stop a site that an earlier promotion has superseded.
    let token_key = site.record.as_ref().map_or(token_key, |record| record.token_key);

    let directory = std::path::absolute(options.directory)?;
    let temporary_directory;
    let backup_directory = match options.backup_directory {
        Some(path) => path,
        None => {
            let parent = directory.parent().context("--dir has no parent")?;
            lotus_config::create_directories(parent)?;
            temporary_directory = tempfile::TempDir::with_prefix_in("lotus-backup-", parent)?;
            back_up_cluster(primary, temporary_directory.path(), None).context(
                "cannot back up the primary site; give --backup a directory from `lotus backup`",
            )?;
            temporary_directory.path()
        }
    };
    let Backup { description, reference, copies } = Backup::open(backup_directory)?;
    ensure!(
        copies.iter().all(|copy| copy.cluster_id.0 == primary.cluster_id),
        "{} is not a backup of the primary site",
        backup_directory.display()
    );
    let (mut addresses, mut _reservations) = (options.addresses, Vec::new());
    let is_local = addresses.is_empty();
    if is_local {
        let blocks = (0..description.node_count).map(|_| reserve_addresses());
        (addresses, _reservations) = blocks.collect::<Result<_>>()?;
    }
    let cluster_options = LocalClusterOptions {
        node_count: addresses.len().try_into()?,
        partition_count: Some(primary.partition_count),
        settings: options
            .settings
            .with_venue_settings(&description.settings.format_venue_settings())?,
        reference_data: ReferenceData::default(),
    };
    let mut notices = Vec::new();
    let config =
        create_cluster(&directory, &addresses, &cluster_options, |config, transaction| {
            notices.extend(config.adopt_credentials(primary, &options.host_names)?);
            restore_stores(config, &copies, Some(create_first_mirror_entry), transaction)?;
            reference.restore_files(config, transaction)?;
            notices.extend(link_old_archive(config, description.archive_path, copies));
            if !is_local {
                config.move_operator_secrets(transaction)?;
            }
            let describe_site = |config: &ClusterConfig| PeerSite {
                id: config.cluster_id,
                layout_version: 0,
                nodes: list_peer_nodes(&config.nodes),
            };
            let peer = describe_site(&crate::refresh_nodes(primary, PRIMARY_TIMEOUT));
            let record =
                SiteRecord { epoch, role: SiteRole::Standby, is_promoted: false, peer, token_key };
            write_site_files((config, primary), &record, transaction)?;
            let change = SiteChange::Register { epoch, peer: describe_site(config), token_key };
            retry_until(Instant::now() + PRIMARY_TIMEOUT, || {
                SiteView::fetch(primary)?.submit_change(primary, &change)
            })
        })?;
    Ok((ClusterConfig::load(&config.path)?, notices))
}

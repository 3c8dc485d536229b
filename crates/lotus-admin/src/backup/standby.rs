//! Creates a standby site from a backup of the primary site.

use super::archive_links::link_old_archive;
use super::back_up_cluster;
use super::contents::Backup;
use super::restore::restore_stores;
use crate::copies::JournalCopy;
use crate::create::found_cluster;
use crate::standby::{retry_until, write_site_files};
use crate::{
    ClusterStatus, Directory, LocalClusterOptions, SiteLink, SiteView, check_missing_rows,
    list_peer_nodes, reserve_addresses,
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use lotus_config::{ClusterConfig, Founding, NodeConfig, ReferenceData, Settings};
use lotus_journal::LogPosition;
use lotus_ledger::SourcePosition;
use lotus_node::{EntryRequest, EntryResponse, PeerSite, SiteChange, SiteRecord, SiteRole};
use lotus_partition::{MirrorCursor, MirrorRefusal, create_first_mirror_entry};
use std::path::Path;
use std::time::{Duration, Instant};

const PRIMARY_TIMEOUT: Duration = Duration::from_secs(20);
/// The first cluster version whose finalization has required a decision on each record without a row.
const FIRST_ROW_CHECKED_VERSION: u16 = 5;

/// The parameters of [`create_standby_site`].
pub struct StandbyOptions<'a> {
    /// The new site's directory.
    pub directory: &'a Path,
    /// A backup of the primary site. Without one, its nodes write one beside `directory`.
    pub backup_directory: Option<&'a Path>,
    /// The nodes, with ids from 0. Without any, the site is local, and as large as the primary.
    pub nodes: Vec<NodeConfig>,
    /// The DNS name for each node's certificate, if it has one.
    pub host_names: Vec<Option<String>>,
    /// The node settings.
    pub settings: Settings,
}

/// Asks each leader of `primary` for the entries after `copies`. The inner error is its refusal.
fn check_continuation(primary: &ClusterConfig, copies: &[JournalCopy]) -> Result<Result<()>> {
    let (status, mut link) =
        (ClusterStatus::fetch(primary, PRIMARY_TIMEOUT), SiteLink::new(primary));
    // The primary site answers only its current standby site.
    let requester = SiteView::fetch(primary)?.record.map_or(PeerSite::NONE.id, |it| it.peer.id);
    for copy in copies {
        let (partition, LogPosition { term, index }) =
            (copy.name.partition, copy.get_archive().get_last_position());
        let leader = status.partitions.get(usize::from(partition.0)).and_then(|it| it.leader);
        let leader = leader.with_context(|| format!("partition {partition} has no leader"))?;
        let request = EntryRequest {
            source: primary.cluster_id,
            requester,
            partition,
            cursor: MirrorCursor::After(SourcePosition { index, term }),
            record_version: None,
            progress: None,
            max_byte_count: 1,
        };
        let address = status.nodes[usize::from(leader)].admin_address;
        match link.call::<EntryResponse>(address, "/site/entries", &request)?.batch {
            Ok(_) => {}
            Err(MirrorRefusal::Unavailable) => {
                bail!("the leader of partition {partition} cannot continue the backup")
            }
            Err(MirrorRefusal::Diverged(cause)) => {
                return Ok(Err(anyhow!(
                    "a standby site cannot continue partition {partition} of this backup, because \
                     {cause}; take a new backup"
                )));
            }
        }
    }
    Ok(Ok(()))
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
    // A later version would finalize the primary site's upgrade at the first switchover.
    let initial_version = ClusterStatus::fetch(primary, PRIMARY_TIMEOUT).get_cluster_version();
    let initial_version = initial_version.context("the primary site does not answer")?;
    // The new files have a row for every record, so `upgrade finalize` would find none missing there.
    if initial_version < FIRST_ROW_CHECKED_VERSION {
        check_missing_rows(primary, &Directory::fetch_with_logins(primary)?)?;
    }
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
    retry_until(Instant::now() + PRIMARY_TIMEOUT, || check_continuation(primary, &copies))??;
    let (mut nodes, mut _reservations) = (options.nodes, Vec::new());
    let is_local = nodes.is_empty();
    if is_local {
        let addresses: Vec<_>;
        let blocks = (0..description.node_count).map(|_| reserve_addresses());
        (addresses, _reservations) = blocks.collect::<Result<_>>()?;
        nodes = Founding::new(&addresses).nodes;
    }
    let cluster_options = LocalClusterOptions {
        node_count: nodes.len().try_into()?,
        partition_count: Some(primary.partition_count),
        settings: options
            .settings
            .with_venue_settings(&description.settings.format_venue_settings())?,
        reference_data: ReferenceData::default(),
    };
    let mut notices = Vec::new();
    let config = found_cluster(
        &directory,
        Founding { nodes, initial_version },
        &cluster_options,
        |config, transaction| {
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
        },
    )?;
    Ok((ClusterConfig::load(&config.path)?, notices))
}

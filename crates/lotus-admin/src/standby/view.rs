//! The state of one site, merged from the `GET /site` answers of its nodes.

use super::list_peer_nodes;
use crate::broadcast::retry_until;
use crate::{AdminClient, map_concurrently};
use anyhow::{Context, Result, bail, ensure};
use lotus_config::ClusterConfig;
use lotus_journal::DiskLevel;
use lotus_ledger::{SiteCommand, SiteId};
use lotus_node::{PeerNode, SiteChange, SiteRecord, SiteRole, SiteStatus};
use lotus_partition::{EarlyCut, MirrorStatus};
use lotus_types::PartitionId;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

/// How long a cut of the journal waits for the leaders of a standby site that is low on space.
const EARLY_CUT_TIMEOUT: Duration = Duration::from_secs(5);
/// Such a site then copies at most this fraction of its available space. An entry is stored twice for a time.
const EARLY_CUT_SPACE_DIVISOR: u64 = 8;
pub(super) const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// The first cluster version of a release that has [`SiteStatus::copied_versions`].
const COPY_REPORT_VERSION: u16 = 5;

/// The error of an address that another cluster has taken over.
#[derive(Debug)]
struct OtherCluster(SocketAddr);

impl std::fmt::Display for OtherCluster {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "another cluster answers at {}", self.0)
    }
}

/// Returns whether `error` shows that no node of the site answers. A refused secret, a failed TLS
/// handshake and an HTTP error are answers.
fn is_absence(error: &anyhow::Error) -> bool {
    let Some(error) = error.downcast_ref::<std::io::Error>() else {
        return error.is::<OtherCluster>();
    };
    match error.get_ref().and_then(|cause| cause.downcast_ref::<ureq::Error>()) {
        Some(cause) => matches!(cause, ureq::Error::Timeout(_) | ureq::Error::ConnectionFailed),
        None => error.kind() != std::io::ErrorKind::InvalidData,
    }
}

/// The state of one site.
pub struct SiteView {
    /// Its cluster id.
    pub id: SiteId,
    /// The newest record of any node, or `None` if the venue has one site.
    pub record: Option<SiteRecord>,
    /// The partitions that have a leader.
    pub partitions: BTreeMap<PartitionId, MirrorStatus>,
    /// The highest cluster version that all its nodes support, if all have answered.
    pub max_version: Option<u16>,
    /// Whether every node that has answered with `record` [waits](SiteStatus::is_waiting).
    pub is_waiting: bool,
    /// The version up to which [`SiteStatus::copied_versions`] cover every partition.
    pub(super) copied_version: u64,
    /// The highest [`SiteStatus::withdrawal_version`].
    pub(super) withdrawal_version: u64,
    /// Whether a node runs a release that reports neither of those.
    pub(super) has_previous_release: bool,
    /// Whether all nodes that have answered know the same other site in the same epoch.
    has_single_peer: bool,
    /// The latest Unix time of any node.
    pub(super) time_ms: u64,
    /// The nodes that wait.
    waiting_addresses: Vec<SocketAddr>,
    /// Whether a node that has answered [has one](SiteStatus::has_stopped_replica).
    pub(super) has_stopped_replica: bool,
    /// Whether a node that has answered [does](SiteStatus::signs_with_old_secret).
    pub signs_with_old_secret: bool,
    /// The highest [`SiteStatus::cluster_version`].
    pub(super) cluster_version: u16,
    partition_count: u16,
    trading_count: usize,
    has_reference_data: bool,
    /// The nodes that have answered with `record`.
    addresses: Vec<SocketAddr>,
}

impl SiteView {
    /// Asks the nodes of the site in `config`. Fails unless one answers.
    pub fn fetch(config: &ClusterConfig) -> Result<Self> {
        let nodes = list_peer_nodes(&crate::refresh_nodes(config, STATUS_TIMEOUT).nodes);
        Self::fetch_nodes(config, config.cluster_id, &nodes)
    }

    /// Asks the nodes of the other site.
    pub fn fetch_other_site(&self, config: &ClusterConfig) -> Result<Self> {
        let peer = &self.get_record()?.peer;
        Self::fetch_nodes(config, peer.id, &peer.nodes)
    }

    /// Returns whether `result`, which is that of a fetch, shows a node that runs or may run.
    pub fn is_running(result: &Result<Self>) -> bool {
        !result.as_ref().is_err_and(is_absence)
    }

    /// Returns a client for the node at `address` of the site `id`.
    pub(crate) fn create_client(
        config: &ClusterConfig,
        id: SiteId,
        address: SocketAddr,
    ) -> AdminClient {
        match id == config.cluster_id {
            true => AdminClient::for_cluster(config, address),
            false => AdminClient::for_other_site(config, address),
        }
    }

    fn fetch_nodes(config: &ClusterConfig, id: SiteId, nodes: &[PeerNode]) -> Result<Self> {
        let results = map_concurrently(nodes, |&PeerNode { admin_address: address, .. }| {
            let client = Self::create_client(config, id, address).with_timeout(STATUS_TIMEOUT);
            let status: SiteStatus = client.get_json("/site")?;
            ensure!(status.id == id, OtherCluster(address));
            Ok((address, status))
        });
        let (mut answers, mut error) = (Vec::new(), None::<anyhow::Error>);
        for result in results {
            match result {
                Ok(answer) => answers.push(answer),
                Err(_) if error.as_ref().is_some_and(|error| !is_absence(error)) => {}
                Err(cause) => error = Some(cause),
            }
        }
        let get_epoch = |status: &SiteStatus| status.record.as_ref().map(|record| record.epoch);
        let Some((_, newest)) = answers.iter().max_by_key(|(_, status)| get_epoch(status)) else {
            return Err(error.context("the site has no node")?.context("no node answers"));
        };
        let (record, statuses) = (newest.record.clone(), answers.iter().map(|(_, status)| status));
        let current = answers.iter().filter(|(_, status)| get_epoch(status) == get_epoch(newest));
        let get_peer =
            |status: &SiteStatus| status.record.as_ref().map(|it| (it.epoch, it.peer.id));
        let mut copied_versions = vec![0; config.partition_count.into()];
        for &(partition, version) in current.clone().flat_map(|(_, status)| &status.copied_versions)
        {
            if let Some(highest) = copied_versions.get_mut(usize::from(partition.0)) {
                *highest = version.max(*highest);
            }
        }
        Ok(Self {
            id,
            record,
            partitions: statuses.clone().flat_map(|status| status.partitions.clone()).collect(),
            max_version: statuses
                .clone()
                .map(|it| it.max_version)
                .min()
                .filter(|_| error.is_none()),
            is_waiting: current.clone().all(|(_, status)| status.is_waiting),
            copied_version: copied_versions.into_iter().min().unwrap_or(0),
            withdrawal_version: statuses.clone().map(|it| it.withdrawal_version).max().unwrap_or(0),
            has_previous_release: statuses
                .clone()
                .any(|status| status.max_version < COPY_REPORT_VERSION),
            has_single_peer: statuses.clone().all(|status| get_peer(status) == get_peer(newest)),
            time_ms: statuses.clone().map(|status| status.time_ms).max().unwrap_or(0),
            waiting_addresses: answers.iter().filter(|it| it.1.is_waiting).map(|it| it.0).collect(),
            has_stopped_replica: statuses.clone().any(|status| status.has_stopped_replica),
            signs_with_old_secret: statuses.clone().any(|status| status.signs_with_old_secret),
            cluster_version: statuses.clone().map(|it| it.cluster_version).max().unwrap_or(0),
            partition_count: config.partition_count,
            trading_count: statuses.clone().map(|status| status.trading_count).sum(),
            has_reference_data: current.clone().any(|(_, status)| status.has_reference_data),
            addresses: current.map(|&(address, _)| address).collect(),
        })
    }

    /// Fails if the venue has one site.
    pub fn get_record(&self) -> Result<&SiteRecord> {
        let record = self.record.as_ref().filter(|record| !record.is_only_site());
        record.context("this site has no other; `lotus standby create` adds one")
    }

    /// Returns whether the other site is still the one that this site's promotion has superseded. The
    /// record stays that of a promotion when the site gets a new standby site.
    pub fn has_superseded_peer(&self) -> bool {
        let Some(record) = self.record.as_ref().filter(|record| record.is_promoted) else {
            return false;
        };
        let mut promotions =
            self.partitions.values().filter_map(|it| it.site.get_current_promotion());
        promotions.any(|it| (it.epoch, it.other_site) == (record.epoch, record.peer.id))
    }

    /// Passes the confirmation of the nodes that trade on to those that wait. From cluster version 5 on,
    /// the nodes do that themselves.
    pub fn relay_confirmation(&self, config: &ClusterConfig) -> Result<()> {
        match &self.record {
            Some(record) if self.has_single_peer && self.trading_count > 0 => {
                self.resume_nodes(config, record.epoch).map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Fails unless every partition has a leader.
    pub fn check_leaders(&self) -> Result<()> {
        let is_missing = |&id: &u16| !self.partitions.contains_key(&PartitionId(id));
        let missing = Vec::from_iter((0..self.partition_count).filter(is_missing));
        ensure!(missing.is_empty(), "partitions {missing:?} have no leader, or are rebuilding");
        Ok(())
    }

    /// Fails unless it is the primary, and every partition accepts requests.
    pub fn check_trading(&self) -> Result<()> {
        let role = self.record.as_ref().map_or(SiteRole::Primary, |record| record.role);
        ensure!(role == SiteRole::Primary, "the site is not the primary");
        ensure!(
            !self.is_waiting,
            "the site waits for the other one's answer, or for `lotus standby resume`"
        );
        self.check_errors()?;
        self.check_leaders()?;
        let waiting_count = usize::from(self.partition_count).saturating_sub(self.trading_count);
        // A primary that is promoted trades on until its partitions have read the record.
        let epoch = self.record.as_ref().filter(|it| it.is_promoted).map_or(0, |it| it.epoch);
        let outdated = self.partitions.values().filter(|status| status.site.epoch < epoch);
        let waiting_count = waiting_count.max(outdated.count());
        ensure!(waiting_count == 0, "{waiting_count} partitions do not accept requests yet");
        Ok(())
    }

    /// Fails if a partition cannot follow the other site any further.
    pub fn check_errors(&self) -> Result<()> {
        for (id, status) in &self.partitions {
            if let Some(error) = &status.error {
                bail!("partition {id} has stopped following, because {error}");
            }
        }
        Ok(())
    }

    /// Fails if a partition's leader cannot know whether an earlier one has stopped following.
    pub(super) fn check_forgotten_errors(&self) -> Result<()> {
        let logs_refusals = self.cluster_version >= SiteCommand::REFUSAL_RULES_VERSION;
        for (id, status) in self.partitions.iter().filter(|_| !logs_refusals) {
            ensure!(
                !status.site.is_following || status.lag_ms.is_some(),
                "partition {id} has not reached the other site since its last election, and until \
                 the upgrade is finalized it keeps no record of having stopped following"
            );
        }
        Ok(())
    }

    /// Returns how long ago the other site had committed nothing that this standby site lacks.
    pub fn find_lag_ms(&self) -> Result<u64> {
        ensure!(self.get_record()?.role == SiteRole::Standby, "the site is not a standby");
        self.check_errors()?;
        self.check_leaders()?;
        ensure!(self.has_reference_data, "the site is still copying the reference data");
        let lags = self.partitions.values().map(|status| status.lag_ms);
        let lags: Vec<_> = lags.collect::<Option<_>>().context(
            "a partition is still handing over, or has not caught up since its last election",
        )?;
        Ok(lags.into_iter().max().unwrap_or(0))
    }

    /// Returns the layout that the first of its nodes has.
    pub(crate) fn fetch_layout(&self, config: &ClusterConfig) -> Result<lotus_placement::Layout> {
        Self::create_client(config, self.id, self.addresses[0]).get_json("/layout")
    }

    /// Calls `POST /release-reserve` on each of its nodes whose disk is full. With `cut_count`, it then
    /// announces an [`EarlyCut`] if any disk is low on space. Returns the errors.
    pub(super) fn release_disk_reserves(
        &self,
        config: &ClusterConfig,
        cut_count: Option<u32>,
    ) -> Vec<anyhow::Error> {
        let results = map_concurrently(&self.addresses, |&address| {
            let client = Self::create_client(config, self.id, address).with_timeout(STATUS_TIMEOUT);
            let disk = client.get_json::<crate::StatusResponse>("/status")?.status.disk;
            if disk.level == DiskLevel::Full {
                client.post_json::<()>("/release-reserve", &())?;
            }
            anyhow::Ok((client, disk))
        });
        let (mut nodes, mut errors) = (Vec::new(), Vec::new());
        for result in results {
            result.map_or_else(|error| errors.push(error), |node| nodes.push(node));
        }
        let max_level = nodes.iter().map(|(_, disk)| disk.level).max().unwrap_or_default();
        if let Some(cut_count) = cut_count.filter(|_| max_level >= DiskLevel::Critical) {
            let available_bytes = nodes.iter().filter_map(|(_, disk)| disk.available_bytes).min();
            let available_bytes = available_bytes.filter(|_| max_level < DiskLevel::Full);
            let divisor = EARLY_CUT_SPACE_DIVISOR * u64::from(config.partition_count);
            let reserve_byte_count = (available_bytes.unwrap_or(0) / divisor) as usize;
            let cut = EarlyCut { cut_count, reserve_byte_count };
            let mut partitions = BTreeSet::new();
            // Full disks elect a leader only after the release.
            let result = retry_until(EARLY_CUT_TIMEOUT, || {
                let answers = map_concurrently(&nodes, |(client, _)| {
                    client.post_json::<Vec<PartitionId>>("/site/cut", &cut)
                });
                partitions.extend(answers.into_iter().flatten().flatten());
                ensure!(
                    partitions.len() >= config.partition_count.into(),
                    "the other site is low on space, and not all of its partitions have made the cut"
                );
                Ok(())
            });
            errors.extend(result.err());
        }
        errors
    }

    /// Tells each node that waits that the other site has not superseded `epoch`. Returns their number.
    pub(super) fn resume_nodes(&self, config: &ClusterConfig, epoch: u64) -> Result<usize> {
        let results = map_concurrently(&self.waiting_addresses, |&address| {
            let client = AdminClient::for_cluster(config, address).with_timeout(STATUS_TIMEOUT);
            client.post_json::<()>("/site", &SiteChange::Resume { epoch })
        });
        results.into_iter().collect::<Result<Vec<()>>>().map(|answers| answers.len())
    }

    /// Commits `change` through the first node that can.
    pub(crate) fn submit_change(&self, config: &ClusterConfig, change: &SiteChange) -> Result<()> {
        let mut result = Ok(());
        for &address in &self.addresses {
            result = Self::create_client(config, self.id, address).post_json("/site", change);
            if result.is_ok() {
                break;
            }
        }
        result
    }
}

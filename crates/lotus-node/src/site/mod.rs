//! A venue with a standby site (`journal/standby-site.md`).
//!
//! Each site's control group has a [`SiteRecord`]. Every shard makes its partitions and its ports
//! follow that record, so a change that has committed completes by itself. A driver carries the
//! requests of `link` between the sites.

mod link;
mod record;
mod selector;
mod token;

pub use link::{EntryRequest, EntryResponse, RecordRequest, RecordResponse};
pub use record::{PeerNode, PeerSite, SiteChange, SiteRecord, SiteRole};
pub use selector::SourceSelector;

use crate::Node;
use crate::days::Days;
use crate::dispatch::Dispatcher;
use crate::shards::ShardGroup;
use lotus_access::{ACTIVATION_KEY, Reference};
use lotus_feed::FeedPublisher;
use lotus_ledger::SiteId;
use lotus_partition::MirrorStatus;
use lotus_placement::Submission;
use lotus_runtime::Time;
use lotus_types::PartitionId;
use record::SITE_KEY;
pub(crate) use record::{is_primary, read_record};
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
pub(crate) use token::create_token_exchange;

/// A node that starts serves no partition and no login for this long, unless the other site has answered. That site
/// may have been promoted meanwhile.
const PEER_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// One shard's view of its site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SiteStatus {
    /// The site's cluster id.
    pub id: SiteId,
    /// `None` if the venue has one site.
    pub record: Option<SiteRecord>,
    /// The highest cluster version that the node supports.
    pub max_version: u16,
    /// Whether it has had all reference data at some time.
    pub has_reference_data: bool,
    /// The partitions that it leads.
    pub partitions: Vec<(PartitionId, MirrorStatus)>,
    /// Those of them that accept orders.
    pub trading_count: usize,
}

/// Applies the site's record to one shard.
pub(crate) struct Site {
    pub reference: Rc<Reference>,
    pub dispatcher: Rc<Dispatcher>,
    pub days: Rc<Days>,
    pub feed_publisher: Option<Rc<FeedPublisher>>,
    pub confirmation: Confirmation,
    /// Its last result.
    pub was_confirmed: Cell<bool>,
    /// The write of the record that a login's token has caused, while it is in flight.
    pub fence: RefCell<Option<Submission>>,
}

/// Decides whether the site may act, as far as the other site is concerned.
#[derive(Clone)]
pub(crate) struct Confirmation {
    pub group: Arc<ShardGroup>,
    pub start_time: Time,
}

impl Confirmation {
    pub fn check_record(&self, record: &SiteRecord, now: Time) -> bool {
        match self.group.peer_epoch.load(Ordering::Relaxed) {
            _ if record.role == SiteRole::Superseded => false,
            _ if self.group.proved_epoch.load(Ordering::Relaxed) > record.epoch => false,
            0 if record.is_only_site() => true,
            0 => now >= self.start_time + PEER_CHECK_TIMEOUT,
            peer_epoch => peer_epoch <= record.epoch,
        }
    }
}

impl Site {
    /// Opens or closes the ports, and proposes the seals and activations that are due.
    pub fn follow_record(&self, now: Time) {
        let (control, own_id) = (&self.reference.control, self.reference.cluster_id);
        let Some(record) = read_record(control) else { return };
        let is_confirmed = self.confirmation.check_record(&record, now);
        let has_changed = self.was_confirmed.replace(is_confirmed) != is_confirmed;
        self.update_ports(&record, is_confirmed);
        self.submit_fence(&record);
        let get_version = |key| control.get_record(key).map_or(0, |record| record.version);
        for partition in self.dispatcher.partitions.list_partitions() {
            if has_changed {
                partition.handle_site_confirmation(is_confirmed);
            }
            let is_promotion = record.is_promoted && record.role == SiteRole::Primary;
            if record.role != SiteRole::Superseded {
                let version = get_version(ACTIVATION_KEY);
                partition.activate_site(
                    (own_id, record.peer.id),
                    (record.epoch, is_promotion),
                    version,
                );
            }
            match record.role {
                SiteRole::Primary if !is_promotion => {}
                // A promotion's activation needs a seal, also where this site has traded until now.
                SiteRole::Primary | SiteRole::Superseded => {
                    partition.seal_site((record.epoch, None), |_| true)
                }
                // The successor takes the records for applied, and starts its days from the ledgers.
                SiteRole::Standby => {
                    partition.seal_site((record.epoch, Some(record.peer.id)), |ledger| {
                        ledger.protection.get_reference_version(own_id) >= get_version(SITE_KEY)
                            && !self.days.has_newer_register(ledger)
                    })
                }
            }
        }
    }

    /// Stops the whole site for good if a login has proved a later epoch. The write fails if `record`
    /// is outdated, as it can be during a switchover.
    fn submit_fence(&self, record: &SiteRecord) {
        let (control, mut fence) = (&self.reference.control, self.fence.borrow_mut());
        fence.take_if(|submission| submission.take_result().is_some());
        let epoch = self.confirmation.group.proved_epoch.load(Ordering::Relaxed);
        if epoch > record.epoch && fence.is_none() {
            tracing::warn!(epoch, "a client has logged in at a site with a later epoch");
            let change = record::create_record_change(control, &record.clone().supersede(epoch));
            *fence = Some(control.submit(change));
        }
    }

    fn update_ports(&self, record: &SiteRecord, is_confirmed: bool) {
        let is_primary = record.role == SiteRole::Primary;
        let nodes = || record.peer.nodes.iter().filter(|_| !is_primary);
        if let Some(gateway) = &self.dispatcher.gateway {
            let addresses = nodes().filter_map(|node| node.order_address).collect();
            gateway.set_redirection((!is_primary || !is_confirmed).then_some(addresses));
        }
        if let Some(publisher) = &self.feed_publisher {
            publisher.set_redirection(nodes().map(|node| node.feed_address).collect());
        }
    }
}

impl Node {
    /// Returns this shard's view of its site.
    pub fn get_site_status(&self) -> SiteStatus {
        let partitions = self.list_partitions();
        let statuses = partitions.iter().filter_map(|it| Some((it.id, it.get_mirror_status()?)));
        SiteStatus {
            id: self.reference.cluster_id,
            record: read_record(&self.control),
            max_version: self.control.get_status().supported_versions.max,
            has_reference_data: record::read_progress(&self.control).has_completed,
            partitions: statuses.collect(),
            trading_count: partitions.iter().filter(|partition| partition.is_trading()).count(),
        }
    }
}

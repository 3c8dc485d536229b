//! A venue with a standby site (`journal/standby-site.md`).
//!
//! Each site's control group has a [`SiteRecord`]. Every shard makes its partitions and its ports
//! follow that record, so a change that has committed completes by itself. A driver carries the
//! requests of `link` between the sites.

mod confirmation;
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
pub(crate) use confirmation::{Confirmation, ConfirmationExchange};
use lotus_access::{ACTIVATION_KEY, Reference};
use lotus_feed::FeedPublisher;
use lotus_ledger::{Ledger, SiteId};
use lotus_partition::MirrorStatus;
use lotus_placement::{Change, LayoutChange, Submission};
use lotus_transport::Peers;
use lotus_types::PartitionId;
use record::SITE_KEY;
pub(crate) use record::{is_primary, read_record};
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
pub(crate) use token::create_token_exchange;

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
    /// Whether the site is the primary, but the node does not know yet that the other was not promoted.
    #[serde(default)]
    pub is_waiting: bool,
    /// For some of its replicas on the primary site, a version of the reference data whose records and
    /// effects in that partition the standby site has committed.
    #[serde(default)]
    pub copied_versions: Vec<(PartitionId, u64)>,
    /// The last version that has withdrawn some access, or 0.
    #[serde(default)]
    pub withdrawal_version: u64,
    /// Whether one of its replicas [has stopped](lotus_partition::Partition::has_stopped).
    #[serde(default)]
    pub has_stopped_replica: bool,
    /// The node's Unix time.
    #[serde(default)]
    pub time_ms: u64,
    /// Whether it has a newer admin secret than it knows the other site to have.
    #[serde(default)]
    pub signs_with_old_secret: bool,
    /// Its cluster version, or 0 from release 0.4.0.
    #[serde(default)]
    pub cluster_version: u16,
}

/// Applies the site's record to one shard.
pub(crate) struct Site {
    pub reference: Rc<Reference>,
    pub dispatcher: Rc<Dispatcher>,
    pub days: Rc<Days>,
    pub feed_publisher: Option<Rc<FeedPublisher>>,
    pub peers: Peers,
    pub group: Arc<ShardGroup>,
    /// `Some` on shard 0.
    pub exchange: Option<RefCell<ConfirmationExchange>>,
    /// The last result of [`Confirmation::check_record`].
    pub was_confirmed: Cell<bool>,
    /// The write of the record that a later epoch has caused, while it is in flight.
    pub fence: RefCell<Option<Submission>>,
    /// The finalization that the other site's rules have caused, while it is in flight.
    pub finalization: RefCell<Option<Submission>>,
}

impl Site {
    /// Opens or closes the ports, and proposes the seals and activations that are due.
    pub fn follow_record(&self) {
        let (control, own_id) = (&self.reference.control, self.reference.cluster_id);
        let (confirmation, record) = (&self.group.confirmation, read_record(control));
        if let Some(exchange) = &self.exchange {
            exchange.borrow_mut().poll_facts(confirmation, control, record.as_ref());
        }
        let Some(record) = record else { return };
        let is_confirmed = confirmation.check_record(&record);
        let has_changed = self.was_confirmed.replace(is_confirmed) != is_confirmed;
        self.update_ports(&record, is_confirmed);
        self.submit_fence(&record);
        let get_version = |key| control.get_record(key).map_or(0, |record| record.version);
        for partition in self.dispatcher.partitions.list_partitions() {
            if has_changed {
                partition.handle_site_confirmation(is_confirmed);
            }
            partition.group.set_waiting(confirmation.is_waiting(&record));
            self.follow_rules(partition.access_ledger(Ledger::get_rules_version));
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

    /// Stops the whole site for good if a login or a request has shown a later epoch. The write fails
    /// if `record` is outdated, as it can be during a switchover.
    fn submit_fence(&self, record: &SiteRecord) {
        let (control, mut fence) = (&self.reference.control, self.fence.borrow_mut());
        fence.take_if(|submission| submission.take_result().is_some());
        if let Some(epoch) = self.group.confirmation.find_later_epoch(record)
            && fence.is_none()
        {
            tracing::warn!(epoch, "a login or the other site has shown a later site epoch");
            let change = record::create_record_change(control, &record.clone().supersede(epoch));
            *fence = Some(control.submit(change));
        }
    }

    /// Finalizes this site's upgrade once a log has copied the rules of the next cluster version. The
    /// previous release cannot apply that log, and refuses to start only at a finalized version.
    fn follow_rules(&self, rules_version: Option<u16>) {
        let (control, mut submission) = (&self.reference.control, self.finalization.borrow_mut());
        submission.take_if(|submission| submission.take_result().is_some());
        if let Some(version) = rules_version.filter(|&it| it > self.peers.get_cluster_version())
            && submission.is_none()
        {
            // The other site's finalization has checked every member of this one.
            let supporting_nodes = control.get_layout().placement.iterate_nodes().collect();
            let change = LayoutChange::FinalizeVersion { version, supporting_nodes };
            *submission = Some(control.submit(Change::Layout(change)));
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
            publisher.set_site_confirmation(is_confirmed);
        }
    }
}

impl Node {
    /// See [`SiteStatus::is_waiting`].
    pub fn is_waiting_for_site(&self) -> bool {
        read_record(&self.control).is_some_and(|it| self.group.confirmation.is_waiting(&it))
    }

    /// Returns this shard's view of its site.
    pub fn get_site_status(&self) -> SiteStatus {
        let partitions = self.list_partitions();
        let statuses = partitions.iter().filter_map(|it| Some((it.id, it.get_mirror_status()?)));
        let (record, progress) = (read_record(&self.control), record::read_progress(&self.control));
        SiteStatus {
            id: self.reference.cluster_id,
            is_waiting: self.is_waiting_for_site(),
            copied_versions: Vec::from_iter(
                partitions.iter().filter_map(|it| Some((it.id, it.find_copied_version()?))),
            ),
            withdrawal_version: self.reference.get_withdrawal_version(),
            time_ms: self.root.get_system().get_wall_time() / 1_000_000,
            signs_with_old_secret: record.as_ref().is_some_and(|it| self.signs_with_old_secret(it)),
            cluster_version: self.peers.get_cluster_version(),
            record,
            max_version: self.control.get_status().supported_versions.max,
            has_reference_data: progress.has_completed,
            partitions: statuses.collect(),
            has_stopped_replica: partitions.iter().any(|partition| partition.has_stopped()),
            trading_count: partitions.iter().filter(|partition| partition.is_trading()).count(),
        }
    }
}

//! Decides whether a node may trade, as far as the venue's other site is concerned.
//!
//! That site may have been promoted while this one was stopped. So each process needs one of these
//! facts, and no timeout replaces them (`journal/bugs/cut_off_site_keeps_trading.md`):
//!
//! - a majority of its site knows no other site;
//! - the other site, as that majority knows it, has answered with an epoch that is not higher, after
//!   a read through its control group's log;
//! - a peer has one of these facts, and has therefore run since;
//! - an operator has promoted or resumed the site in its current epoch.

use super::{SiteRecord, SiteRole};
use lotus_frames::{FrameHeader, send_frame};
use lotus_placement::Control;
use lotus_runtime::Time;
use lotus_transport::{LinkId, Peers};
use lotus_types::NodeId;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

/// The first cluster version with [`FrameHeader::SiteConfirmation`].
const FRAME_VERSION: u16 = 5;

/// What a node has learned since its start. Each epoch is the highest of its kind, or 0.
#[derive(Default)]
pub(crate) struct Confirmation {
    /// A record of at least this epoch had not been superseded at some time since the start.
    confirmed_epoch: AtomicU64,
    /// From an answer of the other site, which may be outdated.
    reported_epoch: AtomicU64,
    /// From a login's token.
    proved_epoch: AtomicU64,
    /// From a request of the other site.
    requester_epoch: AtomicU64,
    /// From an operator. It may be that of a promotion which never commits.
    resumed_epoch: AtomicU64,
    /// Whether the node has had the records of a majority of its site.
    is_synchronized: AtomicBool,
}

impl Confirmation {
    /// Records that the venue had no epoch above `epoch` at some time since the start.
    pub fn confirm_epoch(&self, epoch: u64) {
        self.confirmed_epoch.fetch_max(epoch, Relaxed);
    }

    pub(super) fn record_reported_epoch(&self, epoch: u64) {
        self.reported_epoch.fetch_max(epoch, Relaxed);
    }

    /// Returns whether the node should ask the other site for a confirmation. Before it has had a
    /// majority's records, its own may name a site that has been replaced. It also needs one to take
    /// over, because the other site may have abandoned its switchover by a promotion.
    pub(super) fn needs_answer(&self, record: &SiteRecord) -> bool {
        let is_due = self.confirmed_epoch.load(Relaxed) == 0
            || self.reported_epoch.load(Relaxed) > record.epoch;
        self.is_synchronized() && is_due
    }

    pub(super) fn record_proved_epoch(&self, epoch: u64) {
        self.proved_epoch.fetch_max(epoch, Relaxed);
    }

    pub(super) fn record_requester_epoch(&self, epoch: u64) {
        self.requester_epoch.fetch_max(epoch, Relaxed);
    }

    pub(super) fn record_resumed_epoch(&self, epoch: u64) {
        self.resumed_epoch.store(epoch, Relaxed);
    }

    pub(super) fn is_synchronized(&self) -> bool {
        self.is_synchronized.load(Relaxed)
    }

    /// Returns an epoch that supersedes `record`, if a login or a request has shown one.
    pub(super) fn find_later_epoch(&self, record: &SiteRecord) -> Option<u64> {
        // A site that hands over requests with the next epoch before its successor has that. A
        // promotion adds at least 2.
        let requested =
            Some(self.requester_epoch.load(Relaxed)).filter(|&it| it > record.epoch + 1);
        requested.max(Some(self.proved_epoch.load(Relaxed)).filter(|&it| it > record.epoch))
    }

    /// Returns whether the node may act on `record`.
    pub fn check_record(&self, record: &SiteRecord) -> bool {
        match self.confirmed_epoch.load(Relaxed) {
            _ if record.role == SiteRole::Superseded => false,
            _ if self.find_later_epoch(record).is_some() => false,
            _ if self.reported_epoch.load(Relaxed) > record.epoch => false,
            0 => record.is_only_site() || self.resumed_epoch.load(Relaxed) == record.epoch,
            confirmed_epoch => confirmed_epoch <= record.epoch,
        }
    }

    /// Returns whether `record` would let the node trade, but it has none of the facts yet.
    pub fn is_waiting(&self, record: &SiteRecord) -> bool {
        record.role == SiteRole::Primary && !self.check_record(record)
    }
}

/// Collects the facts that come from a node's own site, and passes them on. Shard 0 has it.
pub(crate) struct ConfirmationExchange {
    peers: Peers,
    start_time: Time,
    /// The link on which each peer has been sent the confirmation.
    informed_links: BTreeMap<NodeId, LinkId>,
}

impl ConfirmationExchange {
    pub fn new(peers: Peers) -> Self {
        Self { start_time: peers.get_time(), peers, informed_links: BTreeMap::new() }
    }

    /// `record` is the one that `control` has now.
    pub(super) fn poll_facts(
        &mut self,
        confirmation: &Confirmation,
        control: &Control,
        record: Option<&SiteRecord>,
    ) {
        if !confirmation.is_synchronized() {
            let is_synchronized = control.poll_synchronization(None, self.start_time, true);
            confirmation.is_synchronized.store(is_synchronized, Relaxed);
        }
        // The node then keeps trading when its site gets a standby site.
        let Some(record) = record.filter(|record| !record.is_only_site()) else {
            return confirmation.confirm_epoch(confirmation.is_synchronized().into());
        };
        if !confirmation.check_record(record) {
            return;
        }
        confirmation.confirm_epoch(record.epoch);
        if self.peers.get_cluster_version() < FRAME_VERSION {
            return;
        }
        for node in self.peers.iterate_remote_nodes() {
            if let Some(link) = self.peers.get_link(node)
                && self.informed_links.insert(node, link) != Some(link)
            {
                send_frame(&self.peers, node, FrameHeader::SiteConfirmation(record.epoch), |_| {});
            }
        }
    }
}

//! The control group's records of the two sites, and their changes.
//!
//! Every change compares and writes the write lock, so they apply one after another. The lock refuses
//! other changes of the reference data unless the site is the primary.

use crate::Node;
use lotus_access::{ACTIVATION_KEY, MIRRORED_KEY_PREFIXES};
use lotus_ledger::SiteId;
use lotus_ledger::encoding::append_encoded;
use lotus_placement::{Change, Control, RecordWrite, WRITE_LOCK_KEY, WriteLock};
use lotus_types::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

pub(super) const SITE_KEY: &str = "site";
const PROGRESS_KEY: &str = "site/progress";

/// What a site does. The order is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SiteRole {
    /// It trades.
    Primary,
    /// It copies the other site.
    Standby,
    /// The other site was promoted. This one neither trades nor copies.
    Superseded,
}

/// One node of a [`PeerSite`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerNode {
    /// Its id within its site.
    pub id: NodeId,
    /// Its admin API, which also serves the other site.
    pub admin_address: SocketAddr,
    /// Its order port, if it is a gateway.
    pub order_address: Option<SocketAddr>,
    /// Its feed port.
    pub feed_address: SocketAddr,
}

/// What one site knows about the other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerSite {
    /// Its cluster id.
    pub id: SiteId,
    /// The version of its layout from which `nodes` are.
    pub layout_version: u64,
    /// Its members.
    pub nodes: Vec<PeerNode>,
}

impl PeerSite {
    /// Stands for a standby site that was removed. The record stays, so that its epoch and key do.
    pub const NONE: Self = Self { id: [0; 16], layout_version: 0, nodes: Vec::new() };
}

/// A site's role. It is part of the stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteRecord {
    /// From 1. A switchover adds 1. See [`SiteChange::Promote`] for a promotion.
    pub epoch: u64,
    /// The role in that epoch.
    pub role: SiteRole,
    /// Whether a promotion has started the epoch.
    pub is_promoted: bool,
    /// The other site.
    pub peer: PeerSite,
    /// The secret from which every site of the venue computes the proof of an epoch.
    pub token_key: [u8; 32],
}

impl SiteRecord {
    /// Returns the other site, unless it was removed.
    pub fn find_peer(&self) -> Option<&PeerSite> {
        (self.peer != PeerSite::NONE).then_some(&self.peer)
    }

    /// Returns whether this is the primary site, and its standby site was removed.
    pub fn is_only_site(&self) -> bool {
        self.role == SiteRole::Primary && self.find_peer().is_none()
    }

    /// Returns the record after the other site's promotion to `epoch`.
    pub(super) fn supersede(self, epoch: u64) -> Self {
        Self { epoch, role: SiteRole::Superseded, is_promoted: false, ..self }
    }
}

/// An operator's change of a site's record. A repetition changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SiteChange {
    /// Gives a new standby site its first record.
    Initialize(SiteRecord),
    /// Gives the primary site of `epoch` a standby site, in place of any earlier one.
    Register {
        /// At least the epoch of every ledger.
        epoch: u64,
        /// The standby site, or [`PeerSite::NONE`].
        peer: PeerSite,
        /// The standby site's [`SiteRecord::token_key`].
        token_key: [u8; 32],
    },
    /// Makes the primary site of `epoch` hand over to its standby site.
    Switchover {
        /// The epoch that ends.
        epoch: u64,
        /// The standby site.
        successor: SiteId,
    },
    /// Makes a site that is in `epoch` the primary, without the other one.
    Promote {
        /// The epoch that ends.
        epoch: u64,
        /// The operator's Unix time. It becomes the epoch, so that the later of two sites' promotions
        /// wins. The epoch rises by at least 2, which exceeds a switchover that the site has missed.
        time_ms: u64,
    },
}

/// How far a standby site has copied the other's records.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecordProgress {
    /// The other site's version. `None` stands for that of its activation.
    pub version: Option<u64>,
    pub has_completed: bool,
}

fn read_value<T: DeserializeOwned>(control: &Control, key: &str) -> Option<T> {
    let value = postcard::from_bytes(&control.get_record(key)?.value);
    Some(value.unwrap_or_else(|error| panic!("the record {key:?} is malformed: {error}")))
}

pub(crate) fn read_record(control: &Control) -> Option<SiteRecord> {
    read_value(control, SITE_KEY)
}

/// A venue with one site has no record.
pub(crate) fn is_primary(control: &Control) -> bool {
    read_record(control).is_none_or(|record| record.role == SiteRole::Primary)
}

pub(super) fn read_progress(control: &Control) -> RecordProgress {
    read_value(control, PROGRESS_KEY)
        .unwrap_or(RecordProgress { version: None, has_completed: true })
}

fn create_write(key: &str, value: &impl Serialize) -> RecordWrite {
    let mut bytes = Vec::new();
    append_encoded(&mut bytes, value);
    RecordWrite { key: key.to_owned(), value: bytes.into(), expected_version: None }
}

pub(super) fn create_progress_write(version: Option<u64>, has_completed: bool) -> RecordWrite {
    create_write(PROGRESS_KEY, &RecordProgress { version, has_completed })
}

/// Returns the change that commits `writes` while the site has `role`, unless another precedes it.
pub(super) fn create_change(
    control: &Control,
    role: SiteRole,
    mut writes: Vec<RecordWrite>,
) -> Change {
    let prefixes = MIRRORED_KEY_PREFIXES.iter().filter(|_| role != SiteRole::Primary);
    let lock = WriteLock {
        prefixes: prefixes.map(|&prefix| prefix.to_owned()).collect(),
        cause: "this site is not the primary; make the change on the other site".to_owned(),
    };
    let expected_version = Some(control.get_record(WRITE_LOCK_KEY).map_or(0, |it| it.version));
    writes.push(RecordWrite { expected_version, ..create_write(WRITE_LOCK_KEY, &lock) });
    Change::WriteRecords(writes)
}

/// Returns the change that replaces the site's record.
pub(super) fn create_record_change(control: &Control, record: &SiteRecord) -> Change {
    let mut writes = vec![create_write(SITE_KEY, record)];
    match (read_record(control).map(|previous| previous.role), record.role) {
        (None, SiteRole::Standby) => writes.push(create_progress_write(Some(0), false)),
        (Some(SiteRole::Primary), SiteRole::Standby) => {
            writes.push(create_progress_write(None, true));
        }
        (Some(SiteRole::Standby | SiteRole::Superseded), SiteRole::Primary) => {
            writes.push(create_write(ACTIVATION_KEY, &()));
        }
        _ => {}
    }
    create_change(control, record.role, writes)
}

impl Node {
    /// Returns the change of the control group that `change` needs, or `None` if it is in effect.
    pub fn prepare_site_change(&self, change: SiteChange) -> Result<Option<Change>, String> {
        use SiteRole::{Primary, Standby};
        let current = read_record(&self.control);
        let record = match (change, current.clone()) {
            (SiteChange::Initialize(record), current) => current.unwrap_or(record),
            (SiteChange::Register { epoch, peer, token_key }, None) => {
                SiteRecord { epoch, role: Primary, is_promoted: false, peer, token_key }
            }
            (_, None) => return Err("this site has no other; see `lotus standby create`".into()),
            (SiteChange::Register { epoch, peer, token_key }, Some(record))
                if (record.role, record.epoch) == (Primary, epoch) =>
            {
                SiteRecord { peer, token_key, ..record }
            }
            (SiteChange::Switchover { successor, .. }, Some(record))
                if record.peer.id != successor =>
            {
                return Err("the primary site has replaced or removed this one".into());
            }
            (SiteChange::Switchover { epoch, .. }, Some(record))
                if [(Primary, epoch), (Standby, epoch + 1)]
                    .contains(&(record.role, record.epoch)) =>
            {
                SiteRecord { epoch: epoch + 1, role: Standby, is_promoted: false, ..record }
            }
            (SiteChange::Promote { .. }, _) if !read_progress(&self.control).has_completed => {
                return Err("this site has not copied the reference data yet".into());
            }
            (SiteChange::Promote { epoch, time_ms }, Some(record))
                if record.epoch == epoch
                    || (record.role, record.epoch) == (Primary, time_ms.max(epoch + 2)) =>
            {
                SiteRecord {
                    epoch: time_ms.max(epoch + 2),
                    role: Primary,
                    is_promoted: true,
                    ..record
                }
            }
            (_, Some(SiteRecord { role, epoch, .. })) => {
                return Err(format!("the site has become {role:?} in epoch {epoch} meanwhile"));
            }
        };
        Ok((current.as_ref() != Some(&record))
            .then(|| create_record_change(&self.control, &record)))
    }
}

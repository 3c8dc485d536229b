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
/// It exceeds the Unix time in milliseconds until the year 2109.
const SUPERSEDING_STEP: u64 = 1 << 42;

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
    /// With the admin secret, the key from which every site of the venue computes the proof of an epoch.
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

    /// Returns the epoch of a promotion at the Unix time `time_ms`. One that `supersedes` exceeds the
    /// other site's unknown promotion whatever the clocks show. Otherwise the later of two wins.
    pub fn compute_promotion_epoch(&self, time_ms: u64, supersedes: bool) -> u64 {
        match supersedes {
            true => self.epoch + SUPERSEDING_STEP,
            false => self.epoch / SUPERSEDING_STEP * SUPERSEDING_STEP + time_ms % SUPERSEDING_STEP,
        }
        .max(self.epoch + 2)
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
        /// The result of [`SiteRecord::compute_promotion_epoch`]. The epoch rises by at least 2,
        /// which exceeds a switchover that the site has missed.
        time_ms: u64,
    },
    /// Tells one node of the primary site of `epoch` that the other site has not been promoted.
    Resume {
        /// The current epoch.
        epoch: u64,
    },
}

/// How far a standby site has copied the other's records.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecordProgress {
    /// The other site's version. `None` stands for that of its activation.
    pub version: Option<u64>,
    pub has_completed: bool,
}

pub(super) fn read_value<T: DeserializeOwned>(control: &Control, key: &str) -> Option<T> {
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

pub(super) fn create_write(key: &str, value: &impl Serialize) -> RecordWrite {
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
                let epoch = time_ms.max(epoch + 2);
                self.group.confirmation.record_resumed_epoch(epoch);
                SiteRecord { epoch, role: Primary, is_promoted: true, ..record }
            }
            (SiteChange::Resume { epoch }, Some(record))
                if (record.role, record.epoch) == (Primary, epoch) =>
            {
                self.group.confirmation.record_resumed_epoch(epoch);
                record
            }
            (_, Some(SiteRecord { role, epoch, .. })) => {
                return Err(format!("the site has become {role:?} in epoch {epoch} meanwhile"));
            }
        };
        Ok((current.as_ref() != Some(&record))
            .then(|| create_record_change(&self.control, &record)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record(epoch: u64) -> SiteRecord {
        let (role, peer) = (SiteRole::Primary, PeerSite::NONE);
        SiteRecord { epoch, role, is_promoted: false, peer, token_key: [0; 32] }
    }

    #[test]
    fn orders_alternating_promotions_although_each_clock_is_slower_than_the_last() {
        let now_ms = 1_800_000_000_000;
        for first_epoch in [1, now_ms - 1, SUPERSEDING_STEP + 1] {
            let mut epochs = [first_epoch; 2];
            for step in 0..6 {
                let (index, time_ms) = (step % 2, now_ms - 300_000 * step as u64);

                epochs[index] =
                    create_record(epochs[index]).compute_promotion_epoch(time_ms, step > 0);

                assert!(epochs[index] > epochs[1 - index] + 1, "step {step}: {epochs:?}");
            }
        }
    }

    #[test]
    fn orders_plain_promotions_by_time_after_a_superseding_one() {
        let [earlier, later] = [(2, 1000), (1, 2000)].map(|(epoch, time_ms)| {
            create_record(SUPERSEDING_STEP + epoch).compute_promotion_epoch(time_ms, false)
        });

        assert!(earlier < later, "{earlier}, {later}");
    }
}

//! Which of a venue's two sites may extend a partition's history (`journal/standby-site.md`).
//!
//! Both sites apply the same commands in the same order, at different log indexes. A ledger that
//! [is following](SiteState::is_following) gets only copies of the other site's entries.
//!
//! **Invariant: without a promotion, at most one site's ledger is not following.** A
//! [`Seal`](SiteCommand::Seal) ends a site's own entries, and only the site that it names logs the
//! next [`Activate`](SiteCommand::Activate), after its copy of that seal.

use crate::encoding::{Item, append_encoded};
use crate::versioned::AddedIn;
use crate::{ApplyError, Books, Command, EntryHeader, GenerationStart, Ledger, OutputSink, Step};
use lotus_types::{GenerationId, Timestamp};
use serde::{Deserialize, Serialize};

/// The cluster id of a site.
pub type SiteId = [u8; 16];

/// An entry of the other site's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourcePosition {
    /// Its index there.
    pub index: u64,
    /// Its term there.
    pub term: u64,
}

/// A logged change of [`SiteState`]. The order of fields and variants is part of the journal format.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SiteCommand {
    /// Ends each entry that is a copy of the other site's.
    Mirrored {
        /// The original.
        position: SourcePosition,
        /// The other site's [digest](Ledger::compute_output_digest) after it, if that is known.
        digest: Option<u64>,
    },
    /// [`Command::Expire`] of a following site, which ignores those that it copies.
    Expire(u64),
    /// Ends this site's own entries.
    Seal {
        /// The site epoch that follows.
        epoch: u64,
        /// The site that continues without a loss, if any does.
        successor: Option<SiteId>,
    },
    /// Starts this site's own entries.
    Activate {
        /// The site epoch.
        epoch: u64,
        /// After a promotion, the site that it supersedes, and the time in microseconds and the id of
        /// the generation that it starts.
        promotion: Option<(SiteId, u64, GenerationId)>,
    },
    /// Sets [`SiteState::refusal`]. It needs [`SiteCommand::REFUSAL_RULES_VERSION`].
    SetRefusal(Option<Refusal>),
}

/// Why the other site does not supply the next entries. The order is part of the journal format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Refusal {
    /// The copied entries are still those of its history.
    Discontinued,
    /// A forced recovery may have discarded some of the copied entries.
    Forked,
}

impl SiteCommand {
    /// The first rules version with [`SetRefusal`](Self::SetRefusal).
    pub const REFUSAL_RULES_VERSION: u16 = 5;

    /// Returns an entry that has only this command, and leaves the log time unchanged.
    pub fn create_entry(self) -> Vec<u8> {
        let mut entry = Vec::new();
        append_encoded(&mut entry, &(EntryHeader::Untimed, Command::Site(Box::new(self))));
        entry
    }

    /// Returns whether `data` is the [entry](Self::create_entry) of a [`Seal`](Self::Seal).
    pub fn is_seal_entry(data: &[u8]) -> bool {
        matches!(
            postcard::from_bytes(data),
            Ok((EntryHeader::Untimed, Command::Site(command))) if matches!(*command, Self::Seal { .. })
        )
    }

    /// Appends the entry that copies `data`, the entry at `position` of the other site.
    pub fn append_copy(
        output: &mut Vec<u8>,
        (position, data): (SourcePosition, &[u8]),
        digest: Option<u64>,
    ) {
        match EntryHeader::take_from(&mut &*data) {
            // This site's replicas fail on the same command, and log their own skip record.
            Ok(EntryHeader::Skip(_)) | Err(_) => append_encoded(output, &EntryHeader::Untimed),
            Ok(_) => output.extend_from_slice(data),
        }
        append_encoded(output, &Command::Site(Box::new(Self::Mirrored { position, digest })));
    }
}

/// A [`SiteCommand::Activate`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activation {
    /// Its site epoch.
    pub epoch: u64,
    /// The index of its entry in this log.
    pub index: u64,
}

/// The state that a promotion continued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion {
    /// The site that it superseded.
    pub other_site: SiteId,
    /// Its site epoch.
    pub epoch: u64,
    /// The [`SiteState::epoch`] before it.
    pub previous_epoch: u64,
    /// The log time before which it has everything, unless the other site had left this history before.
    pub synchronized_time: Option<Timestamp>,
    /// Whether [`SiteState::has_diverged`] was set before it, or the other site had [forked](Refusal::Forked).
    pub has_diverged: bool,
    /// The last entry of the other site that had been copied since the previous seal, or since the creation.
    pub source: Option<SourcePosition>,
    /// The last feed number before it.
    pub feed_number: u64,
}

/// The part of a ledger that concerns the two sites. It is part of the snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteState {
    /// The highest epoch of any seal or activation.
    pub epoch: u64,
    /// Whether this site must not serve the partition.
    pub is_following: bool,
    /// The site that the last seal names, until the next activation.
    pub successor: Option<SiteId>,
    /// The last entry that was copied since this site's own seal, or since its creation.
    pub source: Option<SourcePosition>,
    /// The index of this site's own last seal.
    pub seal_index: u64,
    /// The last activation.
    pub activation: Activation,
    /// Every promotion in this history, in order.
    pub promotions: Vec<Promotion>,
    /// The log time at the end of the last entry that was copied or sealed.
    pub synchronized_time: Timestamp,
    /// Whether a copied entry has given other output than on the other site.
    pub has_diverged: bool,
    /// The other site's refusal to continue this log, until it supplies entries again.
    #[serde(default, deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    pub refusal: Option<Refusal>,
}

impl SiteState {
    /// Returns the promotion at which this history left that of `other_site`.
    pub fn find_promotion(&self, other_site: SiteId) -> Option<&Promotion> {
        self.promotions.iter().find(|promotion| promotion.other_site == other_site)
    }

    /// Returns the last activation, if it was a promotion.
    pub fn get_current_promotion(&self) -> Option<&Promotion> {
        self.promotions.last().filter(|promotion| promotion.epoch == self.activation.epoch)
    }
}

impl Ledger {
    #[cold]
    pub(crate) fn apply_site_command(
        &mut self,
        command: SiteCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let (site, index) = (&mut *self.site, step.position.index);
        match command {
            SiteCommand::Mirrored { position, digest } => {
                (site.is_following, site.source) = (true, Some(position));
                site.synchronized_time = self.log_time;
                self.site.has_diverged |=
                    digest.is_some_and(|it| it != self.compute_output_digest());
            }
            SiteCommand::Expire(index) => self.raise_retention_boundary(index),
            SiteCommand::SetRefusal(refusal) => site.refusal = refusal,
            SiteCommand::Seal { epoch, successor } => {
                if !std::mem::replace(&mut site.is_following, true) {
                    (site.seal_index, site.synchronized_time) = (index, self.log_time);
                }
                (site.epoch, site.successor) = (epoch, successor);
            }
            SiteCommand::Activate { promotion: Some(_), .. } if !step.sink.may_block() => {
                return Err(ApplyError::WouldBlock(index));
            }
            SiteCommand::Activate { epoch, promotion } => {
                let source = site.source.take();
                site.has_diverged |= site.refusal.take() == Some(Refusal::Forked);
                let was_synchronized = source.is_some() || site.successor.is_some();
                site.promotions.extend(promotion.map(|(other_site, ..)| Promotion {
                    other_site,
                    epoch,
                    previous_epoch: site.epoch,
                    synchronized_time: was_synchronized.then_some(site.synchronized_time),
                    has_diverged: site.has_diverged,
                    source,
                    feed_number: self.feed_number,
                }));
                site.activation = Activation { epoch, index };
                (site.epoch, site.successor) = (epoch, None);
                (site.is_following, site.has_diverged) = (false, false);
                if let Some((_, wall_time_us, id)) = promotion {
                    // This log has not forked: it has lost only entries that it never had.
                    let fork_count = self.generations.fork_count;
                    let start = GenerationStart { fork_count, wall_time_us, first_index: None, id };
                    self.start_numbers(start, step)?;
                    self.hold_market(step)?;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn raise_retention_boundary(&mut self, index: u64) {
        self.retention_boundary = index.min(self.applied_index).max(self.retention_boundary);
    }
}
